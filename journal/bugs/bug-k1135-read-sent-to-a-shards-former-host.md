# K1135: a read failed at a shard's former host

Seed 40977 of the simulation, on `27e0aa51`, violated P10: one probe got `STORE_UNAVAILABLE`, "the shard is not on host graph-0-1", while other hosts had the shard. No answer was wrong.

| Time | Event |
|---|---|
| 26.27 s | `gateway-1` is isolated for a while |
| 28.62 s | `graph-0-1` removes shard 1, which has been split and moved |
| 32.63 s | `gateway-0` loses power, so the client has no other gateway |
| 34.78 s | The probe begins, and fails after 0.11 s of its 5 s |

The cause is not traced. It was found after the code was frozen. `scripts/simulate -s 40977` repeats it at that commit.

## Cause and fix

That commit is no longer in the repository, so two directed simulations stood in for the seed.

| Guess | Result |
|---|---|
| After a cut, the confirmations resume before the watch that brings the routes | Not reproduced, in 8 rounds with different lengths of the cut |
| The gateway still lacks the leader's routes, and answers a read that needs no confirmation | The same error, for as long as the cut lasts |

A gateway asked the hosts for their shards only until it first knew a leader. It now does so again, once a second, from 1 s after it has lost the leader's updates. It starts from that leader's routes, so a silent host keeps its own.
That the seed had this cause is not proven.

**Cost.** While the coordinators are down, each gateway makes one call a second to each host, outbox node and coordinator. Its routes then do not say which replicas publication awaits.

**Test.** `TestGatewayWithoutCoordinatorsFindsAShardThatHasMoved`, which fails without the fix.
