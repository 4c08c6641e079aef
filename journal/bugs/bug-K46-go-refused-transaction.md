# K46: a refused Go transaction was applied

- **Found by** an independent tester (a model).
- **How it showed.** As K45: the refused transaction and those behind it became visible.
- **Cause.** `Producer.run` took the refusal of a retry as final.
- **Fix.** As K45. The producer records which requests had an unanswered attempt in the current epoch. `StageBackfillChunk` has no epoch, so it reports `ErrOutcomeUnknown` in the same case.
- **Test.** `TestProducerReportsTheTrueOutcome` in `test/streams`, cases `refused`, `applied-before-renewal` and `takeover-before-renewal`.
- **Cost.** As K45.
