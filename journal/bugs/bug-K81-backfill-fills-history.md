# K81: a backfill that rewrites rows stops all publication

**Found by** an independent tester (a model): `genpin backfill` rewrote 100 MB under a `history_budget` of 64 MiB, and no live event of any store was published for 74 s.

**Cause.** The pacer saw only the watermark. The replica applied the chunks quickly, reached its budget, and paused until the floor moved.

**Fix.** Replicas report their budget, and the coordinator passes the fullest in-sync replica of each store to the sequencer. `HistoryLimiter` admits a chunk only while that history, plus the chunks above the watermark, is below the midpoint between the history of live events and the budget. A fixed threshold would starve every backfill of a store whose live events exceed it.

A chunk is assumed to supersede its own size. One that deletes or shrinks large rows overshoots by what is in flight, about 100 ms of applying; the other half of the budget and the exemption of K82 absorb that unless it exceeds about 1.5 budgets.

**Test.** `TestBackfillThatRewritesRowsDoesNotStopPublication` and `TestBackfillAboveTheHistoryBudgetEnds` in `test/streams`, and the test of `HistoryLimiter`.

**Cost.** A backfill rewrites at most about half a budget per shard in each retention window. See also K184 and K188. Three new protocol fields; the limit applies once stores, coordinators and outbox are upgraded.
