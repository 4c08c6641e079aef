# K125: small `max_staleness` bounds failed on an idle cluster

**Found by** an independent tester (a model): 60% of reads with a bound of 20 ms failed, and named no cause.

**Cause.** The leader read the outbox's head every 50 ms, and a read failed at its first confirmed miss.

**Fix.** While nothing blocks publication, a read that misses its bound sets `needs_head` in the next confirmation, and tries again each millisecond for up to 150 ms. The leader then reads the head at once, at most every 2 ms. The final error names the blocker, or says that the bound is below what the cluster can do.

**Test.** `TestBoundBelowTheHeadIntervalMakesTheCoordinatorReadTheHead`, `TestUnreachableBoundFailsWithItsCause`, `TestHeadRequestEndsTheIntervalAfterTheMinimum`.

**Cost.** Up to 500 reads of the head a second while such reads arrive. A bound that cannot be met fails after 150 ms instead of at once.
