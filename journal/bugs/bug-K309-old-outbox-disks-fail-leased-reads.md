# K309: valid leases fail while only the outbox is on old disks

- **Found by** an independent tester (a model), who tested the fix of [K299](bug-K299-replica-ahead-of-the-outbox.md).
- **How it shows.** Leased, default and `max_staleness` reads get `STORE_UNAVAILABLE` for a store without a fault, until the outbox has its right disks back. That breaks P5, in 2 of 2 runs.
  It is a regression: before that fix these reads were answered correctly. The fix stays, because K299 gave wrong answers.
- **Cause.** A shard that is ahead of the outbox cannot tell whose disk is the old one, so it refuses all reads.
- **Fix** (`checkTerms` in `internal/store/shard/term_check.go`). A shard that is ahead answers up to the newest generation whose term it shares with the published terms of [K292](bug-K292-replica-serves-before-the-comparison.md).
- **Test.** `TestLeaseIsServedWhileOnlyTheOutboxIsOnOldDisks`. `TestReplicaAheadOfTheOutboxRefusesReadsAndKeepsItsData` now publishes a generation that differs, because the replica may answer a shared one.
- **Cost.** That of K292.
