# K308: the printed remedy for a replica that is ahead does not end the halt

- **Found by** an independent tester (a model), who tested the fix of [K299](bug-K299-replica-ahead-of-the-outbox.md).
- **How it shows.** `genpin status` says to remove that peer's data and restart the outbox. Afterwards every replica is at generation 20, but the outbox halts again for generation 25, and appends get `HISTORY_MISMATCH`.
  Restarting the coordinators together with the outbox recovers. The bug predates that fix.
- **Cause.** The coordinator leader's `newestDurable` never decreases within a term, and `head.go` sends it as `NewestGeneration`.
- **Fix** (`recordHeldGeneration` in `internal/coordinator/progress.go`). When a replica reports lower data than before, or gives up its shard, `newestDurable` is computed again from all replicas, including disconnected ones.
  It never falls below a generation that both a replica and the outbox's head have had. The printed remedy now says to restart the peer before the outbox, because the leader needs that report.
- **Tests.** `TestPrintedRemedyEndsTheHaltForAReplicaThatIsAhead`, `TestReplacedDataLowersTheNewestGenerationToTheHead`, `TestNewestGenerationIsLoweredAfterALongAbsenceOrARemoval`.
- **Cost.** A disconnected replica that is ahead of every head stays in the status beyond 10 minutes. If it never returns, the coordinators' leader must be restarted too.
