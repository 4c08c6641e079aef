# K1039: an `erase_entity` event pauses publication

It is partly fixed. It has been known since [erasure was built](../erasure.md): a graph shard has no index by target, so a host scans it before it commits the event's generation.

A one-off append with the event now has the hosts scan first, as `Erase` does. The append does not need that, so it waits for at most half the time to its deadline.
With 3.6 million edges in 4 shards, three runs each:

| | The call, s | Longest time from another append to its read, ms |
|---|---|---|
| No erasure | | 19, 13, 34 |
| One-off, before | 0.02 or less | 534, 545, 514 |
| One-off, after | 3.2, 3.2, 3.2 | 17, 16, 36 |
| In a stream, after | 0.02 or less | 479, 532, 438 |

The cost is the time of that call. Test: `TestOneOffErasureWaitsForTheScansForHalfOfItsTimeout`.

**A stream's event still pauses publication.** The table shows why the same change does not fit: the background scan takes six times as long as the pause, and every later request of the stream would wait for it.
A Go producer replaces a call that is silent for 2 to 16 s, and a followed stream would fail reads after 5 s. These were considered, and not built:

| Option | Verdict |
|---|---|
| Receive a stream's later requests meanwhile, so that they share scans | The memory is bounded, so a busy stream still needs a scan for every few seconds of its events |
| Log the request, and hold back only its partition's cuts | The same delay, for all streams of that partition |
| A Bloom filter of the targets in each shard | The shards are scanned in parallel, and an entity's key or edge is in at least one |
| An index by target | It would end the scan. It doubles the graph, and needs a new format and a backfill |

**The deletes of one entity are one generation,** so that no read sees a part of them. Erasing a node with 250,000 edges delays other writes by 0.7 s.
