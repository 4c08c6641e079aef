# K80: a gateway repeated an old blocker

**Found by** an independent tester (a model): with two coordinators dead, leased responses named a shard 10 s after it had recovered.

**Cause.** Only an announcement replaced the blocker, and none arrives without a majority.

**Fix.** After 200 ms without a confirmation, the blocker is the coordinators, until the next confirmation. The shard that restarted coordinators wait for is likewise forgotten once their announcements stop.

**Test.** `TestCoordinatorsWithoutMajorityReplaceTheBlocker`, `TestTimeoutNamesTheShardThatRestartedCoordinatorsWaitFor`.

**Cost.** None.
