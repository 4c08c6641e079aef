# One log for an outbox node, or one partition

## Problem

With four partitions, a cut costs each outbox node five fsyncs: four for the partitions, in parallel, and then one for the sequencer. The outbox was the largest
role at 300 reads/s and 50,000 events/s. In a set, all partitions have the same leader, so they add no machine to the write path.

## Measurements

`local` in the shape with hosts, with 20,000 customers, 5,000 documents, 300 reads/s and 50,000 events/s, on 8 CPUs of a shared machine. Three alternating runs of 4 s.
The machine had 5 to 15 cores of steal time, so only CPU time is usable; the visibility p50 was 107 to 279 ms in all nine runs.

| Version | Outbox cores | Leader | Follower |
|---|---|---|---|
| Four partitions, a log for each | 1.24, 1.28, 1.22 | 0.63–0.66 | 0.29–0.32 |
| Four partitions in one log | 1.02, 0.97, 1.10 | 0.53–0.62 | 0.22–0.24 |
| One partition | 0.87, 1.01, 1.02 | 0.48–0.57 | 0.19–0.22 |

The shared log was a throwaway change of ten lines: every group appended to one `wal.Log`, with its number in each record, and shared that log's fsync. It could neither
restart nor trim, so its figures are a lower bound for a real one. Its visibility p99 was the worst of the three in each round (705, 745, 352 ms, against 307, 311, 319 and 410, 184, 291).
That is within this machine's noise, but agrees with [an earlier benchmark](outbox-log-storage.md): a group that arrives just after an fsync has begun waits for two.
[An earlier run on a quiet machine](visibility.md#one-machine) gave one partition a visibility p50 of 19 ms against 24, and an initial load that was as fast.

## Choice

One partition for each set. It saves what the shared log saves, and also three groups' messages. A real shared log would need more:

- A migration of format 1, with two kinds of position until the old segments are trimmed.
- Rewriting the records of idle groups, such as the bulk partition, which otherwise pin every later segment.
- One bad checksum would send all groups into recovery, instead of one.

`genpin up`, the example cluster file and the benchmark profiles now use one. `smoke` keeps four, so that the fault tests cover order across partitions.

**What stays.** A cluster file without `partition_count` still means 4, because existing data directories record it, and those clusters keep paying about 0.25 cores.

## The coordinators

In the same runs, with one partition, these changes together took the coordinators from 0.33, 0.40 and 0.39 cores to 0.29, 0.27 and 0.36, which is near the noise. They were not measured singly.

| Change | Price |
|---|---|
| The leader reads the outbox's head every 25 ms, on the process's shared timer, instead of every 10 ms on its own | Reported staleness and the feedback to backfill pacing are 7.5 ms later on average. Publication does not wait for this read |
| No heartbeat to a follower that has just acknowledged an append | A follower may hear nothing for two heartbeat intervals |
| `Confirm` reuses its messages | None. What remains for each confirmation is one read, one write and a wake-up |

The floor now rides with the next publication, unless none comes for 100 ms. Before, it took up to 20 commits a second of its own once the first retention window had passed, each of which
could delay a publication. Runs of 4 s do not show that.

**Not built:** a leader lease, which would spare the follower's half of each confirmation. It makes P3 depend on clocks.

## Where that leaves the whole cluster

The same load with the new gateway and one partition; three alternating runs of 6 s, with 3 to 7 cores of steal time.

| `cut_interval` | Server cores | Outbox | Coordinators | Visibility p50, ms | p99, ms |
|---|---|---|---|---|---|
| 15 ms | 2.77, 2.72, 2.76 | 1.05–1.07 | 0.40–0.41 | 32, 35, 37 | 56, 135, 112 |
| 10 ms | 3.23, 3.12, 3.09 | 1.16–1.24 | 0.46–0.50 | 28, 55, 28 | 51, 213, 69 |

Neither 2 cores nor a visibility p99 of 30 ms is shown. The coordinators' gain above does not show here either; the earlier runs had more steal time, which merges generations.
10 ms costs 0.4 cores, and its gain cannot be read from this machine, so the interval stays.
