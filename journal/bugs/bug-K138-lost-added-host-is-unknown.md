# K138: a lost host that was added at run time is unknown after a failover

**Found by** an earlier test of the operator's procedures. `genpin shards drain` answered that no host has the name, and the status omitted its replicas.

**Cause.** A host that the coordinators' cluster file lacked existed only in the memory of the leader that it had reported to.

**Fix.** The leader commits the configured shards of such a host as `Placement.added_hosts`. They only describe a host that does not report. An entry in `Placement.hosts` would have needed no new field, but would override later changes of the host's own file, and make moves wait for a stopped host. Nothing is recorded while a member may run the first release.

A host in the leader's file is not recorded, so that removing it from the file still removes it. A successor with an older file therefore learns of it only from its report.

**Tests.** `TestLostAddedHostIsKnownToTheNextLeader` and `TestAddedHostIsRecordedWithoutOverridingItsClusterFile` in `internal/coordinator`.

**Cost.** One Raft entry and placement version for each added host. Once stopped, such a host stays in the status until it is drained.
