# K233: `REINDEX` during a copy deadlocked capture

Found by an independent tester (a model).

**How it showed.** The copy, the `REINDEX` and the application's statements on that table waited without end, and PostgreSQL detected no deadlock.

**Cause.** Capture's first connection kept the planner's locks on the indexes. `REINDEX` waited for it, another connection of the copy waited behind `REINDEX`, and the first waited for that one inside capture.

**Fix.** That of [K226](bug-K226-copy-fills-lock-table.md): no connection keeps an index lock beyond one chunk.

**Test.** `TestReindexDoesNotWaitForTheEndOfACopy`.

**Cost.** A copy now waits for a `REINDEX` of a leaf that it has yet to read.
