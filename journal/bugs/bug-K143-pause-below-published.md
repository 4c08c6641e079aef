# K143: the slower replica pauses inside a published span

**Found by** an independent tester (a model): one of two replicas trailed during a staged transaction above `history_budget`, and paused inside it. When the other was killed, the shard's reads failed for 67 s.

**Cause.** `required_generation` is 0 once the span is published, and publication awaits only the faster replica.

**Fix.** No replica pauses below the published generation, whose history a sibling holds already. The exception is a replica with an open snapshot, whose history would have no bound; it continues when the snapshot is closed.

**Test.** `TestReplicaDoesNotPauseBelowThePublishedGeneration` in `internal/store`.

**Cost.** A replica with a smaller budget than its sibling's holds as much history as the sibling.
