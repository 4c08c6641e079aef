# K119: `backfill` and `WatchGenerations` gave up at a late failover

- **Found by** an independent tester (a model).
- **How it showed.** A failover more than 30 s into a call ended it without a retry.
- **Cause.** The failover timeout counted from the start of the call.
- **Fix.** It counts from the first failure, and an attempt that outlasts it restarts it. `WatchGenerations` retries until its context ends, and `genpin backfill` until it is interrupted.
- **Test.** `TestFailoverTimeoutCountsOnlyFailingTime`.
- **Cost.** None.
