# Store checkpoints and backups

## Problem

The built-in engines are not durable, so a replica needs a commit log, and checkpoints to bound that log and the
restart. A checkpoint rewrites a whole shard on the disk whose fsync publication waits for.

## Writing beside serving

One replica process (GOMAXPROCS=2) held 1M rows of 850 B. A throwaway driver on `storetest` sent 1,000 batches/s of 8
lookups and 200 generations/s of 50 updates for 8 s, while checkpoints ran back to back. "Commit" is the time from
appending a generation to its report, sampled 200 times a run. The variants alternated, three runs each, on a machine
that others kept at a load of about 60 on 32 cores.

| Variant | Commit p99, ms | Read p99, ms | One checkpoint, s |
|---|---|---|---|
| No checkpoint | 5.1, 4.3, 4.7 | 2.0, 0.6, 0.5 | |
| Sync every 2 MiB, no pauses | 54, 44, 38 | 2.6, 0.7, 0.6 | 2.0–2.4 |
| Pauses, one sync at the end | 174, 56, 53 | 0.6, 0.7, 0.6 | 2.6–3.0 |
| Both (chosen) | 6.0, 6.5, 5.0 | 1.4, 1.2, 0.5 | 3.9–4.5 |

I expected the pauses to protect reads. Reads did not need them; commits need both measures, and neither helps much
alone. One caveat: the faster variants finished two checkpoints in a run and the chosen one only one, so they also
removed a large file twice, and I did not separate that cost.

A pause lasts as long as the work before it, so it adapts to the disk without a configured rate.

## When to write one

A fixed log size fits no cluster with both 60 MB graph shards and 3 GB feature shards, so the configured size is clamped
to between half and all of the shard's data. The trigger counts the bytes that a checkpoint would free, not the log's
length: in an initial load the log is as compact as a checkpoint, and replaying it is not much slower than importing.

`BenchmarkRestart`, 3M keys, two runs, page cache warm:

| Value | Commit all, s | Replay the log, s | Write a checkpoint, s | Import it, s |
|---|---|---|---|---|
| 100 B | 1.9, 2.0 | 2.0, 2.1 | 3.4, 4.2 | 1.5, 1.5 |
| 850 B | 9.1, 5.8 | 3.5, 3.2 | 12.8, 13.6 | 2.1, 2.4 |

## Backups and transfers

Both stream a fresh snapshot instead of copying the checkpoint file. That costs an export each, but works for any
backend, and a restored peer has seconds of outbox to replay instead of minutes. An open snapshot delays collection, so
it closes itself after 30 s without progress; otherwise a stalled upload would fill the history budget.

The outbox keeps its log back to the second-newest backup of the *slowest* shard. Tying backups to checkpoints would let
a quiet graph shard hold 20 minutes of the whole cluster's log, so the backup interval follows the shard's size instead.

gocloud's file driver never calls fsync (read in v0.49.0), and the outbox is trimmed on the strength of a backup. The
repository therefore syncs the driver's file and directories itself. Reading back goes through the page cache, so it
verifies the encoding and the upload, not the medium; a restore that finds the newest backup damaged uses the other.

## Not built

- Checkpoints at the floor only, with history rebuilt from the log. They are smaller, but a backup would make the outbox
  keep one more retention window on each of its nodes.
- Compression. Feature rows are most of the bytes, and are packed floats. Not measured.
