# K146: a new gateway lacked the routes of moved shards (also K153)

**Found by** two independent testers (models): after a drain and a restart of the coordinators and the gateway, valid leases failed until a majority was back.

**Cause.** Routes are only in the coordinators' memory, so the gateway fell back to the `shards` of its cluster file.

**Fix.** Until a leader is known, a gateway asks the hosts of its file, and those that the outbox nodes name as their subscribers (`ListSubscribers`), which shards they serve (`StoreService.ListShards`). Routes that a coordinator remembers cover the other hosts. The committed placement was rejected as the source: it needs a recovered coordinator, and names targets that may not have the shard yet.

**Test.** `TestNewGatewayFindsAMovedShardWithoutCoordinators` and `TestNewGatewayFindsAnUnlistedHostWithoutCoordinators`, with real processes.

**Cost.** One optional method and two optional fields in the store protocol, and one internal method. A host that is missing from the gateway's file stays unknown only if no coordinator and no outbox node that knows it answers.
