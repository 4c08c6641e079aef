# K49: an empty checkpoint discarded those of its batch

- **Found by** an independent tester (a model).
- **How it showed.** The next producer resumed at an older position.
- **Cause.** Only a nil checkpoint was replaced by its predecessor.
- **Fix.** Every empty one is.
- **Test.** `TestProducerReportsTheTrueOutcome` in `test/streams`, case `empty-checkpoint`.
- **Cost.** None.
