# K1503: the drain of a host whose disk hangs never returned

**Found by** a tester (a model), on real processes.

**How it showed.** The successor served all shards within seconds, but the old replicas stayed `releasing` for as long as their process ran.

**Cause.** A move waited without a timeout for a connected host to delete its replica.

**Fix.** It no longer waits for a host from whose reports no shard has gone for 20 s. That host is like one that is down: it keeps its directive, and erasure waits for it.
Deleting in the background would not help, because the disk hangs for that too.

**Cost.** The command can return while a very slow host is still deleting.

**Test.** `TestMoveEndsWhenItsOldHostDeletesNothing`.
