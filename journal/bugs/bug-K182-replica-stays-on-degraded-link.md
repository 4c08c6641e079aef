# K182: a replica stays on a degraded outbox link

**Found by** an independent tester (a model): a 20 MB generation was abandoned on two links of 12 MB/s, and then kept on one of 100 KB/s. A regression from the fix of K88.

**Cause.** The watchdog kept the third call at a generation whatever its rate. Also, the return to the preferred node ended a kept transfer on another node after 4 to 8 s.

**Fix.** A call is kept only at half the rate of the fastest abandoned call or more. Each further abandoned call halves that reference, so a transfer ends even if all links have slowed. The subscription does not return to its preferred node while it retries a generation.

Doubling the timeout without a cap needs no rates, but triples the transfer time when all links are slow.

**Test.** `TestWatchdogKeepsASlowTransferOnlyOnAFastLink` in `internal/store/host`, and `TestSubscriptionDoesNotReturnDuringASlowTransfer` in `internal/store`.

**Cost.** If all links slow down during a transfer, it restarts about once for each halving of the rate.
