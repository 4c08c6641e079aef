# K1397: the backfill of reverse edges never ended

**Found by** a tester (a model), on real processes. [The design](../reverse-hops.md) had noted the risk.

**How it showed.** After one restart of the outbox, a shard of 100,000 edges had 374,904 staged after 600 s, and reverse hops still failed.

**Cause.** A scan began at the shard's start. The rows that it rewrote filled the history budget, which paused the backfill for longer than a transfer may idle, and so ended the scan.

**Fix.** The outbox remembers a digest of each row that it has staged of the current shard, and a repeated scan skips those. The digests hold only while the backfill's replicated counts are the ones that this process left.
So a new leader copies the shard once more, but no pause or failure of a host undoes any work. The sweep after a replacement uses the same code.

| Option | Why it was not built |
|---|---|
| Keep the transfer open during the pause | It retains the history that the pause waits to lose |
| Resume after a key | A checkpoint has no order, and replicas differ |
| Ranges of hashes that fit in memory, with a replicated position | It survives a failover, but scans a shard once for each range, which is quadratic |
| Write the scan to a file first | The outbox's disk would need room for a shard, and erasure would have to track the file |
| Let a store ignore an equal row | It changes every adapter, and a pause for live writes would still end each scan at the same time |

**Cost.** 16 bytes of the outbox's memory for each reversed edge or swept row of one shard, while that shard is copied.

**Test.** `TestBackfillOfReverseEdgesAdvancesBetweenInterruptedScans`. With a shard of 8 MiB it passed without the fix, because the transfer's buffers held all of it.
