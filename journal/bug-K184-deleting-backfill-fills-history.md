# K184: a backfill that deletes large rows stops publication (open)

**Found by** an independent tester (a model): one chunk of 1,000 deletes superseded 150 MB under a budget of 64 MiB, and a live event waited 75 s.

**Cause.** `HistoryLimiter` assumes that a chunk supersedes its own size. The outbox does not know the sizes of rows, and a chunk is atomic.

**Not fixed**, and no fix was built. Pacing cannot help once a single chunk exceeds twice the budget. Stores would have to report the size of the rows before the chunk is staged, or hold history without a bound.

**Test.** `TestBackfillThatDeletesLargeRowsDoesNotStopPublication` in `test/streams`, expected to fail.
