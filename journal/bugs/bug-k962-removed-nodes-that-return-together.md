# K962: removed nodes that return together captured a gateway

**Found** on real processes. Every outbox node and coordinator was replaced. The whole cluster then stopped, and the removed nodes started before their successors, with empty disks or ones from before their removal.

**How it shows.** A gateway that starts with the first cluster file follows the removed nodes, and fails its reads even after the successors have started. With old disks, its `genpin status` advises a restore, which is not needed. The removed nodes acknowledged nothing, and no read was wrong.

**Cause.** The removed nodes answer each other and the gateway, so none of them asks a node that knows the successors.

**Fix.** A gateway or host [asked a host](bug-k961-gateway-after-every-member-was-replaced.md) only while no coordinator answered. It now does so whenever it does not serve, which is also the simpler rule.

**Test.** `TestGatewayLeavesRemovedMembersThatHaveReturned`.
