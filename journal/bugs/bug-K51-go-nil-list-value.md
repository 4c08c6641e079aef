# K51: a nil list value corrupted its request

- **Found by** an independent tester (a model).
- **How it showed.** The outbox could not decode the batch.
- **Cause.** `SizeVT` is one byte too large for a nil list or struct, and the encoder fills its buffer from the end. `MarshalVT` has the same fault, so one-off appends and chunks had it too.
- **Fix.** `encodeMessage` returns the bytes that were written. The value is saved as an empty list or object.
- **Test.** `TestProducerReportsTheTrueOutcome` in `test/streams`, case `nil-values`.
- **Cost.** None.
