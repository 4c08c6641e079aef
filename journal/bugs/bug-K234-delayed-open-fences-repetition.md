# K234: a timed-out `open_producer` fenced the producer of its repetition

**Found by** an independent tester (a model): with a paused outbox node and a timeout of 0.4 s, a third or more of the Python producers got `STREAM_FENCED` when the node resumed. Nothing was lost.

**Cause.** Each call drew a new `request_id`, in both clients. K116 had fixed that only for capture.

**Fix.** A client keeps the id of a failed call, and gives it to one later call with the same stream and options. A forked process does not inherit it, since two producers with one id would share an epoch.

**Test.** `test_delayed_open_does_not_fence_the_producer_of_its_repetition`, `TestOnlyAFailedOpenIsRepeatedWithItsRequestID`.

**Cost.** Up to 4,096 ids for each client. A repetition by another client has another id, so the delayed call can still fence it, as any later open does.
