# K1100: the Go client's document cache limited a process to 15,000 reads a second

**Found by** `local-real` on a million vectors, whose reads queued and failed while half of the cores were idle. No answer was wrong.

**Cause.** Each response with a new body took the write lock of the cache that all clients of a process share, and the waiters formed a convoy. The backlog then outlasted the cache's reserve, so many reads were also repeated.

**Fix.** No response waits for a lock, and the reserve follows the lag of reads. [The entry of the cache](../client-document-cache.md#the-lock-that-limited-a-process-k1100) has the measurements.

**Tests.** `TestResponsesDoNotWaitForAnotherUpdateOfTheCache` and `TestBodiesThatARequestAnnouncesOutlastASlowRead` in `client`.
