# K127: a failed producer blamed valid transactions

- **Found by** an independent tester (a model).
- **How it showed.** `Submit` returned the earlier `INVALID_ARGUMENT` as it was.
- **Cause.** Only queued transactions got `ErrProducerFailed`.
- **Fix.** Later calls get it too.
- **Test.** `TestProducerReportsTheTrueOutcome` in `test/streams`, case `refused`.
- **Cost.** None.
