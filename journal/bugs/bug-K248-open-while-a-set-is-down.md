# K248: OpenStream makes bounded reads fail while another set is down

- **Found by** an independent tester (a model), as a regression of the cut that `OpenStream` commits since [K74](bug-K74-coordinators-publish-backwards.md).
- **How it showed.** With set 1 down, a stream was opened on set 0. Its generation could not be published, so reads with `max_staleness` failed.
- **Cause.** Only appends and chunks asked `setMonitor`.
- **Fix.** `OpenStream`, `DeleteStream` and `BeginBackfill` ask it too.
- **Test.** `TestStreamAndBackfillCallsAddNoGenerationWhileAnotherSetIsLost`.
- **Cost and limits.** These calls fail with `OUTBOX_UNAVAILABLE` whenever appends do for a missing set. A source marker, a schema change and the end of a backfill still add a generation then, as they always did.
