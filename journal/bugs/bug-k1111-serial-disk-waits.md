# K1111: a batch waited for its disk misses one after another

**Found** in an execution trace of a feature host under `local-disk`: a batch of 48 lookups waited 16 ms for a disk that answered in 0.85 ms.

**How it showed.** On a busy machine with a slow disk, batches held the gateway's 512 permits for longer than the disk's latency explains. On a quiet machine the fix made no measurable difference.

**Cause.** The second attempt of a batch read the missed roots together, and then blocked at each history block, and at each window of 32 lookups of a walk. A slower batch made the next one larger.

**Fix.** That attempt advances every query to its next missing block, and waits once for all of them. See [the disk engine](../disk-engine.md).

**Tests.** `TestLookupsOfABatchWaitTogetherForTheirHistory`, `TestWalksWaitOnceForEachHop`.
