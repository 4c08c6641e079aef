# K225: capture's early locks aborted the application's transaction

Found by an independent tester (a model). A regression from the fix of K191.

**How it showed.** A job that truncated two mapped tables in one transaction failed with `deadlock detected`.

**Cause.** Capture locked the free table and waited for the held one, which reversed the job's order. It released its locks only if the slot's creation was waiting for the job. Its own waits are shorter than `deadlock_timeout`, so the job was always the victim.

**Fix.** Between two waits, capture also releases its locks if the holder of a missing leaf waits for them. After the snapshot it does not wait for a leaf that is still missing, but starts again.

**Test.** `TestEarlyLocksDoNotAbortATransactionOfTheApplication`.

**Cost.** One read of `pg_locks` every 50 ms during such an attempt.
