# K378: after a pause during a checkpoint that fails, commits wait for up to 8 times the pause

- **Found by** an independent tester (a model), as a regression from K367's fix. No release had it.
- **How it showed.** A host with a shard of 40 MiB was paused for 30 s during a checkpoint, which then found the disk full. It stayed `DISK_FULL` for 70 to 161 s after the space was freed.
- **Cause.** The retry delay was drawn from up to 8 times the wall time of the failed attempt, without a limit.
- **Fix.** The attempt counts for at most 1 s per 32 MiB that the round needs. The delay is thus below 10 s, or 1 s per 4 MiB if that is more.
- **Result.** In one run of the original case, the next checkpoint came 2 s after the space was freed.
- **Test.** `TestPauseDuringACheckpointDoesNotDelayItsRetry` in `internal/store/local`.
- **Cost.** Hosts that share a disk and write checkpoints at far less than 32 MiB/s collide more often.
- **Limits.** The limit grows with the shard, because K367 needs delays of the order of a checkpoint's duration. Freed space does not end the delay.
