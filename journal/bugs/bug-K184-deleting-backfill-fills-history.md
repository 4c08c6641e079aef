# K184: a backfill that deletes large rows stops publication

**Found by** an independent tester (a model): one chunk of 1,000 deletes superseded 150 MB under a budget of 64 MiB, and a live event waited 75 s.

**Cause.** `HistoryLimiter` assumes that a chunk supersedes its own size. The outbox does not know the sizes of rows, and a chunk is atomic, so no pacing can help.

**Fix.** Whatever a chunk supersedes beyond its own size, the live data loses, so the replica needs no more space than before. `historyBudget` therefore exempts the amount by which the live data is below its
peak before the backfill commits above the floor. Live data and history together stay within two budgets above that peak. The limiter still sees the whole history, and pauses the backfill until the floor has passed it.

Exempting the sum of all deletes instead would leave rows that are inserted and deleted in turn without a bound. Live events keep the documented budget.

**Test.** `TestBackfillThatDeletesLargeRowsDoesNotStopPublication` in `test/streams`, and the tests of `historyBudget` in `internal/store/host`.

**Cost.** None in space.

**Inserts use up the exemption.** One budget of live inserts and rewrites within a window of such deletes pauses the shard, as `TestDeletesOfABackfillStayExemptAfterARestart` asserts. That exceeds the documented sizing, the write rate times 75 s.
It was not changed: if inserts left the exemption alone, deleting and reloading a shard would double the memory of all its replicas at once.

## After a restart

The peak was kept only in memory, so a shard whose replicas all restarted within a window of such deletes paused for the rest of it.

**Fix.** A shard that pauses while it holds loaded history scans a snapshot once, and derives the peaks from the versions above the floor. That needs no new format, and works for every backend and after a restore.
Exempting all loaded history instead would add a budget with each restart.

**Test.** `TestShardRestartAfterLargeDeletesDoesNotStopPublication`, `TestDeletesOfABackfillStayExemptAfterARestart`, `TestPeaksOfLoadedHistoryEqualThoseOfItsCommits`.

**Cost.** The pause lasts for that scan, which takes about as long as a checkpoint, and delays collection like one.
