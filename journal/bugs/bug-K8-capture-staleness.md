# K8: staleness ignored a stopped capture

Found by an independent check of the first release.

**How it showed.** With capture stopped, `max_staleness` 1 s returned data of any age.

**Cause.** Staleness ended at the outbox.

**Fix.** Already fixed in 8aafbad: the stream [follows its source](../source-staleness.md).

**Test.** `TestInvalidValueStopsWithoutLosingACommit`, and `TestEveryGenerationEqualsTheSourceAtOneCommit`, whose oracle checks every answer's staleness.
