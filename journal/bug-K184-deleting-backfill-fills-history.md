# K184: a backfill that deletes large rows stops publication

**Found by** an independent tester (a model): one chunk of 1,000 deletes superseded 150 MB under a budget of 64 MiB, and a live event waited 75 s.

**Cause.** `HistoryLimiter` assumes that a chunk supersedes its own size. The outbox does not know the sizes of rows, and a chunk is atomic, so no pacing can help.

**Fix.** Whatever a chunk supersedes beyond its own size, the live data loses, so the replica needs no more space than before. `historyBudget` therefore exempts the amount by which the live data is below its
peak before the backfill commits above the floor. Live data and history together stay within two budgets above that peak. The limiter still sees the whole history, and pauses the backfill until the floor has passed it.

Exempting the sum of all deletes instead would leave rows that are inserted and deleted in turn without a bound. Live events keep the documented budget.

**Test.** `TestBackfillThatDeletesLargeRowsDoesNotStopPublication` in `test/streams`, and the tests of `historyBudget` in `internal/store/host`.

**Cost.** None in space. The peak is kept in memory, so if every replica of the shard restarts within a window of such deletes, publication can still wait for the rest of that window. `TestShardRestartAfterLargeDeletesDoesNotStopPublication` shows that as an expected failure.
