# K1394: a read without a lease got `LEASE_EXPIRED`

**Found by** a tester (a model), on real processes.

**How it showed.** A gateway reached the hosts but no coordinator, and answered `max_staleness` reads at its last generation. Once the hosts had collected that, each read failed, and the clients did not fail over.

**Cause.** The gateway passed on the stores' error, which is final.

**Fix.** Such a read gets `COORDINATOR_UNAVAILABLE`. It has no cost.

**Test.** `TestBoundedReadOfACollectedGenerationCanFailOver`.
