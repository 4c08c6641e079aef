# Outbox log storage: Pebble against segment files

## Problem

The outbox's Raft log is its data: many gigabytes, entries from 100 B to 40 MiB, appended at the end, read in ranges and
trimmed from the front. Every acknowledgement waits for its fsync, and a node has six groups.

## Designs

Both ran under the same Raft code, behind one interface.

- **Segment files** (`internal/wal`, `internal/replication/disk.go`). One log per group holds entries, votes and
  snapshots. A sparse index (40 B per 256 KiB) is checkpointed at each snapshot, so a start replays only the tail.
- **Pebble**. One database per process, so the groups share fsyncs. Tuned for a log: 64 MiB memtables, no compression,
  values of 1 KiB or more in blob files, range deletes for trimming. Added in `c4e7953`, measured at `2e494f1`, removed
  in `5ae75dc`.

## Measurements

`go test -bench 'CommitLatency|BulkLoad' ./internal/replication`: three hosts of six groups in one process with
`GOMAXPROCS=8`, an in-memory network, and one ext4 virtual disk for all three. The designs alternated, three runs each.
The 32-core machine was shared (load average 10 to 18), so the p99 figures are noisy. CPU is for all three members.

| Open-loop load | Storage | CPU µs per entry | p50 ms | p99 ms |
|---|---|---|---|---|
| 1,000/s × 300 B | segments | 1011, 1135, 879 | 0.99, 0.92, 0.85 | 5.5, 2.9, 4.8 |
| | Pebble | 1039, 1155, 1016 | 0.90, 0.91, 0.89 | 3.3, 2.2, 4.0 |
| 1,000/s × 30 KB | segments | 1316, 1416, 1197 | 1.12, 0.97, 0.90 | 9.6, 6.8, 15.9 |
| | Pebble | 1835, 1658, 1620 | 1.12, 1.09, 1.08 | 9.3, 6.0, 7.3 |
| 6,000/s × 3 KB | segments | 548, 614, 666 | 2.62, 1.10, 0.64 | 10.8, 5.7, 5.0 |
| | Pebble | 581, 633, 591 | 1.36, 1.07, 1.36 | 11.5, 8.2, 7.2 |

An earlier set, at `c4e7953` and a load average of 4 to 8, had these p99 ranges for segments against Pebble: 2.0 against
2.2–3.3 ms, 5.5–6.2 against 4.3–7.6 ms, and 4.0–5.9 against 6.8–22 ms. Latency does not separate the two.

| 1,280 MiB into four groups | Storage | Write MiB/s | CPU ms per MiB | Disk bytes per byte | Restart ms | Read MiB/s |
|---|---|---|---|---|---|---|
| 1 MiB entries | segments | 714, 803, 919 | 9.5, 7.0, 6.4 | 1.0 | 101, 116, 158 | 5092, 2876, 5173 |
| | Pebble | 134, failed, failed | 32.7 | 1.9 | 1410 | 4202 |
| 40 MiB entries | segments | 439, 581, 726 | 18.3, 11.6, 10.4 | 1.0 | 102, 102, 102 | 3511, 3758, 3563 |
| | Pebble | 152, failed, 171 | 29.3, 24.1 | 1.9 | 379, 415 | 716, 1107 |

Reads came from the page cache. A failed run had a leader change, which left proposals with an unknown outcome; I did not
find out why. At `c4e7953`, two complete Pebble runs with 1 MiB entries gave 129 and 166 MiB/s.

## Decision

Segment files: 2.5 to 7 times the bulk throughput, 15 to 28% less CPU for the usual 30 KB entry, and no compactions. Each
group's corruption stays in its own directory, so one group can be repaired while the others serve. I found no load for
which a user would choose Pebble.

## Choices inside the segment log

`go test -bench AppendAndSync ./internal/wal`, µs per synced append, three alternating runs.

**Overwriting zeros.** An fdatasync after a write that extends the file also commits the ext4 journal. Writing zeros ahead,
in steps of up to 1 MiB, avoids that for most syncs.

| Record | Extending the file | Overwriting zeros |
|---|---|---|
| 300 B | 279, 269, 252 | 189, 185, 146 |
| 30 KiB | 424, 562, 483 | 189, 232, 220 |
| 100 KiB | 487, 439, 446 | 281, 266, 279 |
| 1 MiB | 1481, 1388, 1334 | 1820, 1643, 1395 |

So writes of 128 KiB or more skip it. The cost: small entries reach the device twice (64 KiB per 30 KiB record in
`/proc/diskstats`), as they do in Pebble.

**A wrong guess.** `getrusage` showed 724 KiB written per 30 KiB record. I blamed the large page-cache folios that a 1 MiB
write of zeros creates, and wrote the zeros in 32 KiB and 8 KiB pieces. At 30 KiB per record that gave 205–219 and
241–335 µs against 189–232. The figure is only the kernel's accounting of whole folios. Reverted.

**One log for all groups.** I expected shared fsyncs to win. Six writers of 30 KiB took 920, 851 and 821 µs on one log, and
520, 486 and 536 µs on six: in a shared log a writer first waits for the fsync in progress. I did not compare their CPU, and
a disk with few IOPS may reverse the result.

**Torn tail or corruption.** Each record header holds the offset that was durable when it was encoded, and an unsynced marker
follows each fsync. A bad record is corruption if a later header proves that it was durable. Only damage to the last batch,
together with a power loss that drops the marker, looks like a torn tail. To a Raft member that is an old disk, which recovery
handles.
