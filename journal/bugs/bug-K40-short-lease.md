# K40: an old `max_staleness` read got a short lease

**Found by** a review of the promises. A gateway that had been cut off for 40 s granted a lease of 30 s.

**Cause.** A generation is kept for `lease_ttl + grant_window + margin` after it is superseded, but a bounded read accepted one of any age within its bound.

**Fix.** A bounded read gets only a generation that is known to have been the newest within `grant_window` before the read arrived. Otherwise it waits for a confirmation, or fails with the lagging shard's error. Longer retention for such a read is impossible: a gateway that is cut off cannot ask for it, and cannot tell a cut from an outage.

**Test.** `TestBoundedReadGetsOnlyAGenerationThatOutlastsItsLease`, `TestBoundedReadsOfACutOffGatewayEndWithTheGrantWindow`. Every simulation now checks the lease of each answer.

**Cost.** Availability. Without a coordinator majority, or behind a lagging replica, `max_staleness` reads work for `grant_window` (10 s) and no longer for their whole bound. Raising `grant_window` restores that, and retains more history. Blocked publication is not affected, because the published generation stays the newest.
