# K122: after a failover, status omits a dead replica

**Found by** an independent tester (a model): the documented rolling restart saw a clean status, and stopped a shard's last replica.

**Cause.** The leader listed only the replicas that had reported to it.

**Fix.** It also lists, as silent, each replica that the placement or its cluster file calls for, so `GenpinReplicaOutOfSync` fires too. K138 covers a host that is in neither.

**Test.** `TestStatusListsReplicasThatNeverReported` and `TestDrainedHostIsNotAbsent` in `internal/coordinator`.

**Cost.** A host that was only stopped stays in the status until it is drained, or the coordinators restart without it in their file.
