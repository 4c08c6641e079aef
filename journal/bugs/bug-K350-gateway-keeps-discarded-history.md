# K350: a running gateway keeps the state of a discarded history

**Ended by [numbered epochs](../numbered-epochs.md).** Epoch numbers ascend across an undone rollback, and a gateway follows a confirmation of another branch. The rest describes the mechanism that they replaced.

- **Found by** an independent tester (a model).
- **How it showed.** A gateway kept running while a rollback was undone. It then returned discarded documents and values under discarded column names. If the discarded history was longer, it refused valid leases and blamed the replicas.
- **Cause.** The document cache, the schema cache and the tracker assume that a generation has one content within a history id. The tracker never compared new terms with the known ones.
- **Fix** (`Tracker.checkTermContinuity`). If terms conflict, or a later publication shares no term with the known ones, reads fail with `COORDINATOR_UNAVAILABLE`, which clients retry. `gateway.Run` returns `node.ErrRestart`, and the command runs it again on a new node.
  Rejected: clearing each cache, because two loops, the routes, the quorum and reads in flight hold such state too; and a permanent error, because a gateway that was merely cut off can also find no shared term.
- **Tests.** `TestRunningGatewayDropsTheStateOfADiscardedHistory`, `TestPublicationThatDoesNotContinueTheKnownTermsNeedsARestart`.
- **Cost.** A restart closes the connections, empties the caches and resets the metrics. It also follows if a gateway hears from no coordinator for the retention window, and the sequencer has an election meanwhile.
  A gateway that runs through the rollback itself now follows the old disks at the first conflict, as a restarted one does (K231).
- **Not covered.** If all known terms are of generations above the published one, reads fail until publication reaches them or the gateway is restarted: a lower generation alone may come from coordinators on old disks.
  Such a gateway, and one that hears from no coordinator, keeps its caches: see [K365](bug-K365-get-schema-answers-from-discarded-cache.md) and [K366](bug-K366-lease-of-unknown-term-uses-discarded-caches.md).
- **Still open.** The failing reads break the promise of recovery. A restart at a lower generation is no fix: beside coordinators on old disks, the gateway would then read backwards (P3), where it now fails.
  `TestGatewayRecoversIfItsTermsAreAboveThePublishedGeneration` is expected to fail.
