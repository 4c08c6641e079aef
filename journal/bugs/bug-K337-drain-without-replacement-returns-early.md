# K337: a drain without replacement reports success while its host has the only running replica

**Found by** an independent tester (a model). With the sibling down, `genpin shards drain HOST --without-replacement` rightly waited. HOST was paused for 2 s, and the command exited with 0. Stopping HOST, as documented, then failed reads.

**Cause.** The leader lists `keeping` only for connected hosts, and without a destination there is no other move to wait for. The fix of [K137](bug-K137-repeated-drain-returns-early.md) waits only for listed moves.

**Fix** (`listUnreplacedShards` in `internal/cli/shards.go`). While a drained host is disconnected, the command waits until each of its shards has a replica that serves every readable generation, on a host that is to hold it. The command decides that, because a new leader does not know what a disconnected host has.

The first fix asked only for a replica in sync. A second tester showed that the only connected replica is in sync at any generation, so the command returned while the sibling still replayed its backlog. A third showed the same after a power loss, because coordinators that resume report the published generation 0; only a closed cluster now passes with 0.

**Test.** `TestDrainOfADisconnectedHostWaitsForAnotherReplica`.

**Cost.** A drain of a lost host also waits for a sibling that is down. A repeated one waits for every shard of the store. In an open cluster that has published nothing yet, it waits for the first publication.
