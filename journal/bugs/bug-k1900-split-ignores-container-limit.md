# K1900: a split ignored a container's memory limit

**Found by** a reviewer (a model), by reading [the design](../shard-split.md). It was not reproduced.

**Cause.** The check before a split read only the machine's available memory. All replicas split at once, so a limit could have killed them together.

**Fix.** It also subtracts the process's resident memory from the limit of its cgroup. Other processes of the container are not counted, and the disk of a `postgres` engine is still unknown to a host.

**Test.** `TestAvailableMemoryRespectsTheContainersLimit`, with a given limit instead of a real cgroup.
