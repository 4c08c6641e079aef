# K290: no copy was saved beside a loop of REINDEX and TRUNCATE (partly fixed)

**Since fixed except for mapped generated columns:** after a deadlock in spite of the early locks, a copy reads leaves of any size with `COPY` (`TestCopyOfALargeTableNeedsNoIndexLockAfterADeadlock`). The rest of this entry precedes that.

Found by an independent tester (a model). Before the fix of K265, a copy ended only because PostgreSQL aborted the job.

**How it showed.** One job repeated a transaction with `REINDEX INDEX` and `TRUNCATE` of a mapped table, with pauses below 50 ms. No copy was saved until the job ended.

**Cause.** Early locks cover no indexes. The job locked the index and waited for the early lock, so capture's `SELECT` closed a cycle in every attempt.

**Fix.** After contention, a table or partition of at most one chunk (16 MiB) is read with `COPY`, which locks no index.

**Still open.** Larger ones, and tables with a mapped generated column, are still read with `SELECT`. With `COPY`, one deadlock would make a large copy serial and not resumable.
An index cannot be locked early, because planning a query takes a snapshot.

**Test.** `TestCopyOfASmallContendedTableNeedsNoIndexLock`. `TestCopyOfALargeContendedTableNeedsNoIndexLock` is an expected failure.

**Cost.** Those tables' floats are read as text in such a copy.
