# K47: Python appends got receipts for lost events after a fork or a signal

- **Found by** an independent tester (a model).
- **How it showed.** Forked workers shared sequence numbers. An exception from a signal handler made the next append a duplicate.
- **Cause.** `duplicate` was ignored, and the pending request was cleared before the sequence number advanced.
- **Fix.** A forked producer was already refused. The producer's progress is now one immutable value that one assignment replaces, and `duplicate` in answer to a first attempt fails the producer, in Go too.
- **Test.** `test_interruption_at_any_line_loses_no_later_append`, `test_duplicate_of_a_first_attempt_is_an_error`, `test_forked_workers_share_a_client_but_no_producer`.
- **Cost.** None.
