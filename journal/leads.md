# Leads that did not become bugs

- **A host with no shards never trims its log, so its disk fills.** Refuted. It writes no log, and trims within a second of its last shard's removal (`TestLogOfARemovedShardIsFreed`). If it stops in that second, the old log stays until its next shard loads (2 MiB, then 48 bytes, in a test).
- **A test of `internal/outbox` failed once under `-race` at high load.** Not identified, and no data race appeared. With under half a CPU and `-parallel 8`, three tests timed out: `TestNodeFailuresLoseAndRepeatNothing`, `TestSequencerLeaderThatIsCutFromItsCallersHandsOver` and `TestFollowerWithSmallDiskCatchesUpAfterTheTrim`. The first waited for its streams in turn, and now waits for them together; it still timed out once with a quarter of a CPU. At the default parallelism, the package then passed 4 of 4 runs at a load average of about 400, two of them on 2 CPUs beside busy loops.
