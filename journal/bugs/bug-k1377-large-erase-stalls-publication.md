# K1377: a large `Erase` stalls publication

An independent tester (a model) sent 250,000 ids to a cluster with 24 graph shards. The call was refused for its size, but publication stalled for 35 to 90 s.

**Cause.** The hosts were asked to watch the ids before the size was checked. Each tick then visited every id of every shard, under a lock that commits need.

**Fix.** The outbox encodes the call first, and its refusal names `entity_ids` and the number that fit. A host keeps the ids once for all its shards, in two maps that it rotates, so expiry takes constant time.
A shard keeps only the rows that it finds, and its expansion allocates nothing for an id without any. The lookups of an erasure go to the backend 256 at a time.

An accepted call, with four processors of a shared machine and one run each:

| | Longest time from an append to its read, s | CPU of the graph host, s | Its memory, MiB |
|---|--:|--:|--:|
| 70,000 ids, 24 shards: `d64f3d93` | 2.3 | 12.6 | 778 |
| The same, with rotating maps in each shard | 1.4 | 4.8 | 398 |
| The same, with the ids once for the host | 0.6 | 1.1 | 145 |
| 250,000 ids, 3 shards that were split to 48: maps in each shard | 14.7 | 49.6 | 2,659 |
| The same, with the ids once for the host | 4.0 | 8.3 | 412 |

Maps in each shard passed the tester's script, which has only a refused call. But the limit on a call counts the initial shards, so splits multiply the cost.

**Cost.** Each call is encoded twice, and a host remembers an id for one to two minutes instead of one.

**Tests.** `TestRefusedErasureReachesNoHost`, `TestCheckErasureNamesTheNumberOfIDsThatFit`, `TestWatchedKeysExpireUnlessTheyAreNamedAgain` and `TestPreparedKeysWithoutRowsCostAShardNoMemory`.
