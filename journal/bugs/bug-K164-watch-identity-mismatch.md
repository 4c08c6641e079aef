# K164: `WatchGenerations` spun on `IDENTITY_MISMATCH`

- **Found by** an independent tester (a model).
- **How it showed.** It never returned, and opened 600 connections a second.
- **Cause.** The reason has the code `UNAVAILABLE`, and the loops around `callWithFailover` tested only the code.
- **Fix.** The watch, the listing of items and the epoch renewal share `endpointPool.canRetry` with `callWithFailover`. `genpin backfill` stops on that reason too.
- **Test.** `TestWatchGenerationsReturnsAnIdentityMismatch`. The other loops have no test of their own.
- **Cost.** None.
