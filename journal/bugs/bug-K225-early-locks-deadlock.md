# K225: capture's early locks aborted the application's transaction

Found by an independent tester (a model). A regression from the fix of K191.

**How it showed.** A job that truncated two mapped tables in one transaction failed with `deadlock detected`.

**Cause.** Capture locked the free table and waited for the held one, which reversed the job's order. It released its locks only if the slot's creation was waiting for the job. Its own waits are shorter than `deadlock_timeout`, so the job was always the victim.

**Fix.** Between two waits, capture also releases its locks if the holder of a missing leaf waits for them. After the snapshot, a second connection watches every wait for a leaf. If that closes a cycle, as with a job whose order is the opposite of the mapping's, capture starts again with early locks.

**Test.** `TestEarlyLocksDoNotAbortATransactionOfTheApplication`, `TestCopyDoesNotAbortATransactionThatLocksInTheOppositeOrder`, `TestCopyWithEarlyLocksEndsBesideAQueueOfExclusiveLocks`.

**Tried.** With `NOWAIT` after the snapshot, no copy began beside workers that queued for an exclusive lock.

**Cost.** One read of `pg_locks` every 50 ms during such an attempt, and one more connection during a wait.
