# K1832: behind an HTTP/2 proxy, the Go client stayed with a paused gateway

**Found by** a tester (a model), with Traefik before four gateways. The clients whose stream had reached the paused one failed every read. Python's did not.

**Cause.** For a silent gRPC stream the client only probed its connection, and the proxy answered that from another gateway.

**Fix.** It also pings a new stream, as it does for a direct one, and ends the old stream if that stays silent for as long again.

**Cost.** One short stream for each timeout of a ping.

**Test.** `TestReadsLeaveASilentStreamOfAHealthyConnection`.
