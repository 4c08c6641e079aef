# K45: a refused Python append was applied and displaced the next one

- **Found by** an independent tester (a model).
- **How it showed.** An attempt was delayed, its retry was refused, and the schema grew. The next append got a receipt and was lost.
- **Cause.** The producer reused the sequence numbers after a refusal, although the refusal covered only one of its attempts.
- **Fix.** After a refusal of a request that had another attempt, the producer starts a new epoch with `OpenStream.expected_epoch` and asks again, so the answer is final. A plain `OpenStream` would fence a successor and discard staged parts. Reporting "unknown" instead would have made every program that skips invalid transactions open a new producer.
- **Test.** `test_refused_append_is_never_applied` and its neighbours in `python/tests/test_outcomes.py`; `TestExpectedEpochFencesOnlyItsOwnProducer`.
- **Cost.** One field in the protocol, and two more round trips for a refusal after a retry. An outbox of the first release ignores the field, so there the renewal can fence a successor; the producer then fails too.
