# K379: a restore during a catch-up leaves the host `DISK_FULL` for good

- **Found by** an independent tester (a model).
- **How it showed.** A host with two shards of 50 MiB on a disk of 2.1 × returned with a backlog of 300 MiB. One shard caught up while the other was restored, after a move or a damaged checkpoint.
  The host ended with 87 to 119 MiB of log and less free space than a checkpoint needs, also after a restart.
- **Cause.** Admission (K341) let the log fill the disk up to the space of the loaded shards' round. The restore wrote without admission and took that space, and only a round trims the log.
- **Fix.** Before it writes a chunk that would take the round's space, a restore requests the round and waits for it, ahead of commits. It does not wait if the round does not fit or would free little.
  The round's estimate includes what has been restored so far, because that shard may be the largest.
- **Result.** The original cases pass: 4 moves and 4 damaged checkpoints on 2.1 ×, and 3 moves on 2.5 ×.
- **Tests.** `TestRestoreWaitsForTheRoundWhoseSpaceItWouldTake` and `TestRestoreDoesNotWaitForARoundThatDoesNotFit` in `internal/store/local`.
- **Cost.** One `statfs` for each chunk. On a small disk a restore waits for rounds, and the other shards' commits wait with it. No format changed.
- **Limits.** A peer abandons a transfer after 30 s without progress, so a longer round makes the restore start again. No test covers that.
