# K261: a leased read with a short timeout waits for the coordinators

**Found by** an independent tester (a model). With no coordinator running, leased reads whose deadline fell in a gateway's first 200 ms got `COORDINATOR_UNAVAILABLE`.

**Cause.** A gateway trusted a lease on a generation that it did not know only after 200 ms without a confirmation ([K26](bug-K26-leases-without-coordinators.md)), whatever the read's timeout.
That also held for a running gateway that had just lost the coordinators. A new one also waited 100 ms before it asked the other nodes for routes.

**Fix.** A lease is also trusted once the read has used half of its timeout, if routes are known. The first query for routes follows 20 ms without a leader.
A read whose deadline precedes the answers to that query still fails, as one before the start does.

**Test.** `TestLeaseOfAnotherGatewayIsServedWithinAShortTimeoutWithoutCoordinators` in `internal/gateway/loop`.

**Cost.** A gateway whose first confirmation takes 20 to 100 ms makes one more call to each node.
