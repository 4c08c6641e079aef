# K326: repeating a Python call with a consumed iterator loses its events

**Found by** an independent tester (a model): `stage(generator)` failed with `UnavailableError`, its repetition staged an empty part, and `commit` saved the checkpoint without those events.

**Cause.** The producer compares a repetition only with a request that it has sent. A call that failed before that, in the check of the outbox's release or in the queue behind another call, had consumed the iterator and left no record.

**Fix.** The producer keeps the first nonempty iterator of a call until the call succeeds, and refuses a later call with that iterator. This covers `stage`, `append` and `append_transactions` of both Python clients. Go takes slices.

Rejected: refusing all iterators or all empty parts, which working programs pass.

**Test.** `test_repetition_with_a_consumed_iterator_is_refused`.

**Cost.** A producer refers to the iterators of up to 1,024 failed calls. An iterable that is no iterator, but yields its items only once, is not detected.
