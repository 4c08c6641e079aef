# K327: a producer of an earlier cluster gets a receipt for an event that is not saved

**Found by** an independent tester (a model): a producer outlived the recreation of its cluster under the same id. After a new producer had passed its sequence number, its append got a receipt and was never applied.

**Cause.** Epochs start at 1 in every cluster, and nothing else told the two producers apart, so the append counted as a duplicate.

**Fix.** Both clients send the random id of their `OpenStream` as `open_request_id`, which the stream's record has had in every release, and the outbox answers another with `STREAM_FENCED`.
Renewals, and capture's reopening after an expiry, send it as `previous_request_id`, so that they cannot take the stream from the new producer.

**Test.** `test_producer_of_an_earlier_cluster_is_fenced`; `TestAppendsNameTheRequestThatOpenedTheStream` in `client`.

**Cost.** At most 11 bytes in each request. The fix needs both the outbox and the client. A producer whose epoch a leader of the first release has renewed during an upgrade is fenced afterwards.
