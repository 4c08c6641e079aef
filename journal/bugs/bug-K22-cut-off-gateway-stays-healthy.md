# K22: a gateway that was cut from the servers stayed healthy

**Found by** a review of the first release: 12% of all reads failed, and `/healthz` stayed 200.

**Cause.** Health did not depend on other nodes, and clients kept using the gateway.

**Fix.** A gateway without confirmations, or without answers for a listed shard, fails its health check after 600 ms, and both clients repeat a late read on another.

**Test.** `TestHealthFailsAndRecovers`, and `gateway-cut-from-*` in the `partial-failures` schedule, in which no read may fail.
