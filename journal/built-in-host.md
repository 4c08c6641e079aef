# The built-in store host: thresholds and timing

The shards of a host share one subscription to each outbox set, one commit log with one fsync, one progress report, one stream to each gateway and one vector
index. Each has its own versions, floor, durable generation, checkpoint and backups. A batch is answered on the goroutine that received it, unless it must wait,
search at length or read from a disk. Each shard stores the schema, so a schema change, and the begin or end of a backfill, takes its size times the number of shards in memory and in the log.

| Situation | Behavior |
|---|---|
| Outbox node silent or behind | Moves to the next node after 200–300 ms. Each such move doubles the timeout, up to 6.4 s, and healthy periods halve it. After two moves at one generation, it keeps a transfer that is at least half as fast as the abandoned ones, until another node, probed every 4–8 s, is four times as fast. |
| Generation not yet durable | The batch waits up to 20 ms, if the generation is at most 64 ahead. Other batches do not wait. |
| More than 2,048 waiting batches or 8,192 searches | `OVERLOADED` |
| Large results | A scan stops after about 1 MiB and sets `has_more`. A result above 64 MiB is `LIMIT_EXCEEDED`; one that takes its response above 64 MiB is `OVERLOADED`. |
| Full disk, also under a flush or compaction of `pebble` | Reports `DISK_FULL`, keeps answering, and retries every 250 ms. After a restart it needs free space before it answers. |
| One shard is behind, restoring or at its history budget | The others go on. It follows the outbox alone, and joins them again within 8 generations of them. |
| Old data | Serves what it has and catches up from the outbox. |
| Empty, corrupt, or the outbox is trimmed past it | Restores from a peer, else from the newest readable backup, else replays the outbox. A damaged or unreadable checkpoint affects its shard, and such a log all. |
| Data of a discarded generation | Keeps it, refuses reads and logs an error. It restores no such checkpoint, and tries backups above `verified_head_generation` last. |
| A damaged or unreadable table of `pebble` | Logs the file once a read, checkpoint or compaction reaches it. That shard refuses reads and reports `RESTORING` until it has rebuilt its tables from its checkpoint and the log, as at every start. |
| Data of another history | Refuses reads and logs an error. Delete its data to rebuild it. |

**Checkpoints.** The `memory` and `pebble` engines are made durable by `state/log` and by a checkpoint in each `state/shard-N`. The shard with the oldest
checkpoint gets a new one after `checkpoint.interval`, or once the log holds `checkpoint.log_size` that checkpoints would free. That size is at least half the
host's data, and at most all of it or 32 MiB, whichever is more. The interval is at least nine times what the previous checkpoints of all shards took. Both thresholds have up to 30% jitter.
Shards are written one at a time, so the [disk](../docs/operations.md) holds the checkpoints, one more, and the log.
If they fit the disk, checkpoints also start once the log exceeds both 32 MiB and 1.05 times the data, or exceeds the space that they would leave free.
On a disk of 2.1 times the data, that is after a log of about 40% of the data with 4 shards, and 5% with one.
A commit that would take the space of these checkpoints waits until they have trimmed the log, as during a catch-up. Meanwhile its shards report `DISK_FULL`, answer reads and collect history.
The restore of a shard waits for them too, if they fit the disk and the log exceeds 1/64 of the other shards' data.
If they do not fit even then, commits wait until space is freed. `pebble` also keeps up to two memtables' worth of space for each shard's flushes and compactions.
A spool file may take three quarters of that reserve. Commits may take all of it while the log is at most a quarter of the reserve or 1/64 of the data; with a larger log they leave all of it.
Hosts that share a file system each leave the space of their own checkpoints only. If theirs coincide and fail, each tries again after a random delay, and commits may wait meanwhile.
The delay after any failed checkpoint is below 10 s, or below 8 times its duration if that is more. That duration counts for at most 1 s per 32 MiB that the checkpoints need.
A `pebble` read that steps over many deleted rows starts a compaction of its key. A host runs one of those at a time, and pauses after it so that they write at most 4 MiB/s on average.

**Backups** go to `backup_url` (`file://` or `s3://`) as `CLUSTER/STORE-SHARD/HISTORY/GENERATION-RANDOM.checkpoint`. A
backup counts once it has been read back and has a `.verified` marker; the newest two are kept, and so is the newest one that the writer listed before it began. The hosts of a shard range divide its backups, and write one at a time. A shard that changes is
backed up once in each `checkpoint.interval`, and proportionally more often, up to ten times, if its host backs up less than 1 GiB. One that does not change has its backups listed as often, and replaced if they are lost.
Restarts and moves do not postpone a backup without a limit: a new writer counts each segment that set 0 has archived since the previous backup as one archive interval, normally 2 s, of its wait.
The role passes to a sibling once the writer has been out of sync for 5 s. A backup fails after 30 s without progress, or if the location lacks [its marker](../docs/operations.md), and is skipped while the outbox's archive
has not reached the previous one. A subscription reaches back to the oldest backup that is kept: what the outbox's log no longer has, it reads from the archive.

**Spooling.** The snapshot of a backup or a transfer delays collection. Once the history has grown halfway from its size at the start to `history_budget`, the replica spools the rest to an unlinked file in its data directory,
closes the snapshot, and sends from the file. It does so earlier if uncollected tombstones, or history in the tables of `pebble`, are about to take the space of that file. Each such file needs free space of 1.25 times the rest, beyond what the next checkpoints need. They start early if that frees enough. Without the space, the backup or transfer fails when the replica reaches its budget, and the peer restores from a backup or the outbox. Only a transfer to a caller that has no other source goes on, and pauses the replica.
The `postgres` engine never spools, because its snapshots do not delay collection.

**Checkpoint format.** Files, transfers and backups are the same stream: the 8 bytes `GPCKPT\x00\x01`, a frame with a
`CheckpointHeader`, frames of versions (`storekit.AppendVersion`), and an empty frame. A frame is a payload length and
a CRC32C, both little-endian uint32, then the payload. The CRC covers length and payload and continues from the previous
frame's. The format does not depend on the engine, so a replica can restore from a peer with another one.

**Metrics** start with `genpin_store_`. These have the label `shard`: `durable_generation`, `floor_generation`, `backup_generation`, `consecutive_backup_failures`, `phase`,
`live_bytes`, `invalid_items`, `history_bytes`, `history_budget_bytes` and `applied_mutations_total`. The others cover the host: `followers`, `commit_duration_seconds`, and the counters
`read_batches_total`, `lookups_total`, `searches_total`, `walks_total`, `query_errors_total`,
`subscription_failures_total`, `protocol_errors_total`, `restores_total`, `backups_total`, `checkpoints_total` and
`log_bytes_total`.

**Loading.** A host reads the checkpoints of its shards in parallel, and then replays the log for all of them in one pass. [Performance on many machines](results-many-machines.md#faults-at-that-load) has the rates of a restart
and of a drain, and `go test -run '^$' -bench Host ./test/workloads` measures both on one machine.

## Walks

A gateway reads a walk in rounds of lookups. Each round has at most 1,024 lookups, about 1 MiB of results (or one larger
row), and passes about 8,192 edges that are deleted or newer than the generation. Two optional fields of a `Lookup` carry the last two limits:

| Field | The replica may | And then sets |
|---|---|---|
| `version_limit` | Stop a scan after that many invisible subkeys | `scanned_through`, where the next lookup continues |
| `byte_limit` | Stop before the row that would exceed it | `has_more`, or `required_bytes` if no scanned row fits |

Lookups of feature groups also have a `byte_limit`. If the selected groups exceed it, `required_bytes` is their total.
A replica that ignores the two fields gives the same answers, but one irregular node can then delay its other reads, and large rows can fail the rest of their batch with `OVERLOADED`.

A graph host that holds several shards, and more than half of all, also gets whole walks as `HostWalk`, unless the store's `engine` is `postgres`. A `storekit` adapter
declines them. A host on a built-in engine runs the gateway's own walker and returns that walker's
state: the finished page, or the partial tree from which the gateway continues with lookups. It stops at nodes of shards that it cannot
serve at the generation, and when the walk's budget is spent. Every walk may read about 30 nodes, and the larger walks of one batch share
about 1,500 more. Pages, page tokens and errors do not depend on where a walk stopped.
