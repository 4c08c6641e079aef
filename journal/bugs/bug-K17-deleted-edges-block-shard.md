# K17: one walk over many deleted edges made a shard unavailable

**Found by** a review of the first release: other reads of the shard failed meanwhile.

**Cause.** A scan passed any number of invisible versions, once for each path to the node.

**Fix.** A scan stops after a bounded number, and a walk remembers the empty ranges.

**Test.** `TestInvisibleEdgesAreScannedOnceInBoundedSteps`, and `deleted-edges` in the `misbehaving-clients` schedule.
