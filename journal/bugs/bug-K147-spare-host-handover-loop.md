# K147: a host without shards makes the coordinators hand over repeatedly

**Found by** an independent tester (a model): with one shard down, a failover started a chain of up to 36 handovers.

**Cause.** A leader listed the nodes that it hears by their replicas, so a spare host always seemed to reach only the followers. Unreleased code.

**Fix.** It lists the hosts.

**Test.** `TestHostWithoutShardsIsHeard` in `internal/coordinator`.

**Cost.** None.
