# K50: a fenced producer reported saved transactions as not saved

- **Found by** an independent tester (a model).
- **How it showed.** Receipts were lost, another producer took over, and the retry got `ErrProducerFailed`.
- **Cause.** The producer had no error for an unknown outcome.
- **Fix.** Requests with an unanswered attempt get `ErrOutcomeUnknown` around the cause. Python errors have `is_outcome_unknown`, and `genpin append` says that later lines may be saved. The outcome itself cannot be recovered, because the successor reuses the sequence numbers.
- **Test.** `TestProducerReportsTheTrueOutcome` in `test/streams`, case `takeover`; `test_fenced_repetition_has_an_unknown_outcome`.
- **Cost.** None.
