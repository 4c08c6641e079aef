# Leads that did not become bugs

- **A host with no shards never trims its log, so its disk fills.** Refuted. It writes no log, and trims within a second of its last shard's removal (`TestLogOfARemovedShardIsFreed`). If it stops in that second, the old log stays until its next shard loads (2 MiB, then 48 bytes, in a test).
- **A test of `internal/outbox` failed once under `-race` at high load.** Not identified, and no data race appeared. With under half a CPU and `-parallel 8`, three tests timed out: `TestNodeFailuresLoseAndRepeatNothing`, `TestSequencerLeaderThatIsCutFromItsCallersHandsOver` and `TestFollowerWithSmallDiskCatchesUpAfterTheTrim`. Waiting for the first test's streams together, not in turn, was tried and undone: it halved the workload, as an independent tester (a model) measured, and still timed out once. Two later failures of `TestArchiveOfAnUnknownTermIsKeptUntilItIsMovedAway` were K400 and a mistake in its setup.
