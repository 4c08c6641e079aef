# K1180, K1403: a rebalance or a drain took replicas away from their sites

**Found** by running the manual's steps on three sites, with one replica of each shard at each. A tester (a model) found it again on `d64f3d93`, as K1403: after a rebalance, some shards had both replicas at one of two sites.

**How it showed.** After an empty graph host had joined at `east`, `genpin shards rebalance graph` planned to move three shards each from `north` and `west` to it.
Those sites would then have read a quarter of the graph remotely. With two new hosts at one site, a shard could have ended with all its replicas there.

**Cause.** The planner is older than sites, and knew only machines.

**Fix.** Unless `--to` names the destinations, a replica moves only within its site. The weaker rule of the machines, that a shard stays at as many sites, was rejected:
it lets a replica go from a voting site to a read-only one.

**Test.** `TestReplicasStayAtTheirSites` and `TestDrainUsesTheReportedSites`.
