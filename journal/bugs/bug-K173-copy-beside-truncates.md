# K173: no copy ended beside frequent truncates and long transactions

Found by an independent tester (a model). A regression from the fix of K141.

**How it showed.** With a `TRUNCATE` every 2 s beside transactions of 4 s, capture discarded every copy.

**Cause.** Between its snapshot and its table locks, capture waited for every running transaction. A rewrite in that interval discards the copy.

**Fix.** It waits only for the running transactions that the snapshot includes. They have written their commit record, so this takes at most the delay of a synchronous standby.

**Test.** `TestCopyDoesNotWaitForATransactionOutsideItsSnapshot`. The test of K141 recognizes the new query, and is otherwise the same.

**Also considered.** Locking before the wait deadlocks with a `TRUNCATE` that has a transaction id and waits for the lock.

**Cost.** None. The third round of waiting that K141 added is gone.
