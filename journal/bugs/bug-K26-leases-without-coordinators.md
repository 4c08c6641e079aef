# K26: a gateway without a coordinator majority refuses valid leases

**Found by** a review of the first release: a restarted gateway answered a lease with `COORDINATOR_UNAVAILABLE`.

**Cause.** The gateway required a confirmation that the lease's generation was published.

**Fix.** A lease is taken as proof of that while confirmations are missing. That alone let a new gateway read any history, so the lease now names its history,
and the stores' responses must agree with it. See [K68](bug-K68-replica-of-earlier-cluster.md).

**Test.** `TestNewGatewayWithoutCoordinatorsChecksLeaseAgainstStores` in `internal/gateway`.

**Cost.** A token without a history id works on a new gateway only once any one coordinator has answered it. Those are the first release's leases, and a page token
of an upgraded cluster that is sent without its lease token.
