# K256: no copy was saved beside an unbroken queue of exclusive locks (partly fixed)

Found by an independent tester (a model). It remained of K191 and K225.

**How it showed.** Two workers looped over `TRUNCATE` of one mapped table, or locked two mapped tables in the opposite order of the mapping, so that one always waited. No copy was saved while that lasted.

**Cause.** An early lock waited for 50 ms at a time, and so lost its position in the lock's queue.

**Fix.** Capture stays in the queue of one contended table while it holds no other lock, which cannot close a cycle. If a job then waits for it while holding another table, capture releases its locks and waits for that table instead.

That alone lets a worker that is ahead in the queue commit after the snapshot. So two empty transactions prolong the two waits of the slot's creation until the other transactions have ended and the locks are held.
The other tables are still locked with waits of 50 ms and the check of K225.

**Still open.** If two mapped tables each have their own unbroken queue of truncations, a copy succeeds only by chance. Capture would have to stay in one queue while it holds the other lock. If it were then paused,
a job that needs both tables would be aborted. A lock that a second connection has awaited cannot be passed to the first.

**Test.** `TestCopyEndsBesideAQueueOfTruncations`, `TestTwoCapturesCopyBesideAQueueOfTruncations`. `TestCopyEndsBesideTwoIndependentQueuesOfTruncations` is an expected failure.
`TestEarlyLocksDoNotAbortATransactionOfTheApplication` now delays the slot with a transaction, because the locks no longer precede its creation.

**Cost.** An attempt with early locks takes two transaction ids, about 0.1 s, and up to one more round of waiting. Meanwhile the creation of other logical slots waits too, for at most 2 minutes after capture is paused.
