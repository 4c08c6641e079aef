# K265: a waiting statement of capture aborted the application's transaction

An independent tester (a model) suspected it, and a developer (a model) reproduced it.

**How it showed.** A transaction with `REINDEX` and then `ALTER TABLE` failed with `deadlock detected` during a copy. So did one that locked two mapped tables while capture published them.

**Cause.** The fix of K225 watched only `LOCK TABLE`. A query also waits for its table's indexes, and `CREATE PUBLICATION` locks its tables in turn.

**Fix.** One monitor watches every connection while capture publishes, locks or reads tables, and cancels a statement that is part of a cycle. Capture then tries again, and publishes one table at a time.

**Also considered.** A short `lock_timeout` needs no connection, but every `REINDEX` would interrupt a copy, and a table that is read with `COPY` starts over.

**Not covered.** As in K225, the monitor must act before the other transaction's `deadlock_timeout`. It cannot while capture is paused or cut off, or if the cycle closes in the last 50 ms of that timeout. `TestCycleJustBeforeDeadlockTimeoutDoesNotAbortATransaction` is the expected failure.

**Test.** `TestWaitingStatementOfCaptureDoesNotAbortATransaction`.

**Cost.** One more connection in those phases, with one call of `pg_blocking_pids` for each watched connection every 50 ms.
