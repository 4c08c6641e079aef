# K256: no copy is saved beside an unbroken queue of exclusive locks (open)

Found by an independent tester (a model). It remains of K191 and K225.

**How it shows.** Two workers loop over `TRUNCATE` of one mapped table, or lock two mapped tables in the opposite order of the mapping, so that one always waits. No copy is saved while that lasts.
Readers keep the previous state with its true staleness, and no transaction of the application fails.

**Cause.** An early lock waits for 50 ms at a time (`tryLockLeaves`), and so loses its position in the lock's queue.

**No fix was tried.** The request would have to stay in the queue, and be cancelled from a second connection for a cycle. For two tables, capture would also have to wait for the one
that the job locks first, while it holds no other. A mistake there aborts the application's transactions, as in K225.

**Test.** `TestCopyEndsBesideAQueueOfTruncations`, an expected failure, covers the truncations.
