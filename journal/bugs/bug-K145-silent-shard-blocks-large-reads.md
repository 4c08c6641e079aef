# K145: large reads of a silent shard kept their permits

**Found by** an independent tester (a model): with the graph host paused, searches with k=300 failed for 2 s.

**Cause.** Only the permits bounded the memory of large reads, so stalled ones kept them.

**Fix.** They give up their permits like other reads, and count for at least 1 MiB towards the memory of waiting reads. Growth without a permit is charged too, and a read without room for it starts again through the queue. Failing stalled reads at once was rejected, because a pause of 50 ms would cause errors.

**Test.** `TestLargeReadsOfASilentShardDelayNoOthersAndStayBounded`, which replaces the test of the old behavior, and `TestStalledReadThatOutgrowsTheWaitingQuotaStartsAgain`.

**Cost.** After a pause, a few hundred large reads can continue at once.
