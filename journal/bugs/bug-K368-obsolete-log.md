# K368: the obsolete log stays after a restore or a move, and the host stays `DISK_FULL`

- **Found by** an independent tester (a model).
- **How it showed.** A host with 31 MiB of log was drained and got its shard back, or restored it from a peer. It then refused every commit with 131 of 220 MiB used, also after a restart.
- **Cause.** Only the replacement of a checkpoint trimmed the log. The restored checkpoint needed none of the log, so no round was due, and admission (K341) found too little space.
- **Fix.** The checkpointer trims the log at each poll, once the first load has found the positions of the checkpoints. A restore trims it before it writes.
- **Result.** Both original cases pass.
- **Tests.** `TestRestoreFreesTheLogBeforeItWrites`, `TestLogOfARemovedShardIsFreed` and `TestLogIsKeptDuringTheFirstLoad` in `internal/store/local`.
- **Cost.** None measured. No format changed.
