# K1873: an abandoned `OpenStream` fenced the producer of another client

**Found by** a tester (a model), as the limit of [K230](bug-K230-delayed-open-fences-next-producer.md) and [K234](bug-K234-delayed-open-fences-repetition.md).

**Cause.** The outbox recognizes a delayed attempt by its `request_id`. It has never seen that of a call which failed before any attempt arrived.

**Fix.** An attempt names the highest epoch that it may replace. The clients send `max_epoch` 0, and repeat the call with the epoch that `STALE_REQUEST` names. A caller that has given up repeats nothing, and every later producer has a higher epoch.
For a source that does not exist, the bound is the partition's highest deleted epoch, so that an attempt cannot recreate one without a producer.

Reading the epoch with `GetStream` first would cost a call for new streams too, and could not tell a deleted stream from a new one.

**Cost.** One more round trip to open an existing stream. Nothing is stored. A leader of `d64f3d93` ignores the field, and a caller without it [cannot be fenced](../fenced-calls.md#why-an-attempt-without-the-fields-cannot-be-fenced-k1303).

**Tests.** `TestOpenThatNeverTookEffectFencesNoLaterProducer`, `TestOpenNamesTheEpochThatItReplaces` and `test_delayed_open_does_not_fence_the_producer_of_another_client`.
