# K191: a copy never ended while mapped tables were truncated in turn

Found by an independent tester (a model).

**How it showed.** Every attempt failed with "was rewritten while the snapshot was taken".

**Cause.** `TRUNCATE` hides a table's rows from older snapshots, and capture locked the tables only after its slot had exported the snapshot.

**Fix.** After such a failure, capture locks the tables while it creates the slot. The creation waits for running transactions, which may wait for those locks. So a second connection checks `pg_blocking_pids`, and capture then releases the locks and takes them again. It also does so every 10 s, for a cycle that passes through the application.

**Test.** `TestCopyEndsWhileTablesAreTruncatedInTurn`.

**Also considered.** Locking before the creation, and keeping the locks, deadlocks in a way that PostgreSQL cannot detect.

**Cost.** One more connection for such an attempt, in which DDL waits from before the snapshot.
