# K120: Python snapshot reads exceeded their timeout, and an infinite timeout hung

- **Found by** an independent tester (a model).
- **How it showed.** Concurrent first reads of a snapshot waited one after another.
- **Cause.** The wait for the lock had no deadline, and infinity overflowed a timeout.
- **Fix.** The rewrite of the Python transport had fixed both.
- **Test.** `test_queued_calls_end_by_their_own_timeout`, `test_timeout_may_be_infinite`.
- **Cost.** None.
