# Visibility: from an append to its publication

## Problem

On `full`, visibility was 53 ms at the median and 158 ms at p99, against a target of 100. The slowest transaction of a typical second took 100 to 130 ms.

| Step, outside outbox set 0 | Messages | Fsyncs | Waits |
|---|---|---|---|
| Producer to partition leader | 1 | | up to 2 ms in the client, up to 10 ms for the batch |
| Partition commit | 2 | 1 | |
| Report to the sequencer | 1 | | up to 10 ms for the cut |
| Cut commit | 2 | 1 | |
| Cut to the set's nodes, generation to the replicas | 2 | 1 | **the slowest replica, up to 100 ms** |
| Report to the coordinator | 1 | | the outstanding publication |
| Publication commit | 2 | 1 | |
| To the gateway and the client | 2 | | |

That is 13 one-way messages and 4 fsyncs; set 0 saves one message and the wait for the cut. Raft leaders already sent before their own fsync, and set 0's leaders
already shared a node. Each Raft step hides its slowest follower. Only the stores' step took the maximum, over all replicas and every outbox node that feeds one,
and its bound of 100 ms matched the observed tail.

## Not waiting for a trailing replica

Lowering the in-sync limit itself would have made `genpin status`, the backup writer and rolling restarts flap, and with 28 replicas of a shard it would send all reads to the
fastest few. So there is a second set, with the median in-sync replica as its reference. The route table changes before the publication is proposed, so gateways avoid the
replica before a read can need what it lacks.

14 machines of 4 cores with TLS: 2 outbox sets, 36 replicas, S3 backups, 6,000 reads/s, 50,000 events/s, 25 s. Three runs each, alternating; both new versions also carry cuts on a direct stream.

| Wait for a trailing replica | Visibility p50, ms | Visibility p99, ms | Read p99, ms | Round trip p99, ms |
|---|---|---|---|---|
| 100 ms | 40, 53, 45 | 95, 123, 101 | 41, 47, 53 | 5.7, 6.9, 7.4 |
| 25 ms, back within 15 | 52, 41, 38 | 84, 68, 63 | 51, 46, 37 | 8.7, 6.7, 5.2 |
| **8 ms** | 45, 45, 41 | 69, 67, 62 | 45, 54, 47 | 8.1, 7.6, 6.1 |

On `full` with 47 machines, p99 is now 99 ms and the median 59, at a round trip p99 of 13.6 ms as before. The machines and shards differ from the run of 158 ms.

The noise of the network hides any effect on reads. The price: a shard's only copy of a published generation may be on one replica more often. If that one dies, reads wait
for a sibling that is at most 100 ms behind, within the gateway's 250 ms of retries. The outbox has the generation on a majority either way.

## One machine

`local` with 200,000 customers, 20,000 documents, 1,000 reads/s and 50,000 events/s on one 8-core machine, 12 s. Three runs each, alternating; each row adds to the one above.

| Version | Visibility p50, ms | p99, ms | Outbox cores | Coordinator cores |
|---|---|---|---|---|
| Before | 28, 26, 26 | 71, 73, 76 | 1.41, 1.37, 1.35 | 0.45, 0.45, 0.43 |
| 8 ms wait | 25, 23, 31 | 64, 58, 78 | 1.36, 1.30, 1.36 | 0.44, 0.42, 0.44 |
| Commit notices travel with the next message | 25, 24, 24 | 58, 62, 67 | 1.32, 1.30, 1.29 | 0.41, 0.42, 0.41 |
| `partition_count: 1` instead of 4 | 18, 20, 19 | 39, 54, 49 | 1.06, 1.07, 1.06 | 0.42, 0.43, 0.42 |

Deferred notices save about 3%, which is near the noise. The partitions matter more: each is an fsync per cut on every node, and here all 40 processes share one disk.
The initial load was as fast with one partition (3.8 to 4.4 s against 4.2 to 4.4). The default stays 4, because data directories record it. One log for a node's groups would
give the same gain with any count, but changes the stored format.

The outbox leader's remaining profile is flat: 30% receives, decodes and validates requests, 21% writes logs, 11% sends to followers, 6% to subscribers and 5% to producers.

**Wrong guess.** `pwrite` took more CPU than `fdatasync`, and I blamed large page-cache folios again. `perf` showed the clearing of newly allocated pages instead.

## Considered, not built

| Option | Would save | Why not |
|---|---|---|
| Ship entries to the stores ahead of the cut | 1 message of 13 | The cut must still reach every replica, now from one node, and the public store protocol changes |
| Batch twice per interval outside set 0 | 2.5 ms on average | Twice the Raft rounds; `cut_interval` offers the same trade |
| Announce before the publication is committed | 2 messages, 1 fsync | A new leader could not know what was announced, which P3 needs |
| Report before the replica's fsync | 1 fsync | Published would no longer mean durable in every shard |
