# K1135: a read failed at a shard's former host (open)

Seed 40977 of the simulation, on `27e0aa51`, violated P10: one probe got `STORE_UNAVAILABLE`, "the shard is not on host graph-0-1", while other hosts had the shard. No answer was wrong.

| Time | Event |
|---|---|
| 26.27 s | `gateway-1` is isolated for a while |
| 28.62 s | `graph-0-1` removes shard 1, which has been split and moved |
| 32.63 s | `gateway-0` loses power, so the client has no other gateway |
| 34.78 s | The probe begins, and fails after 0.11 s of its 5 s |

The cause is not traced. It was found after the code was frozen. `scripts/simulate -s 40977` repeats it at that commit.
