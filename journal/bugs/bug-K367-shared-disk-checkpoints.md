# K367: two hosts on one file system fail their checkpoints together, for good

- **Found by** an independent tester (a model).
- **How it showed.** Two graph hosts of 66 MiB shared a disk of 2 × 2.1 × that. Both stayed `DISK_FULL` with 79 MiB free, and logged `checkpoint failed` every 6 s, at the same moment. Publication stopped.
- **Cause.** Each host leaves the space of its own round, so together they leave the space of one. Both rounds started at once and got `ENOSPC`, and the fixed retry delay kept them in phase.
- **Fix.** The retry delay is random. Its mean is 5 s, or four times the duration of the failed attempt if that is more.
- **Result.** The original case passes, with and without its outage.
- **Test.** `TestHostsThatShareADiskRetryCheckpointsAtDifferentTimes` in `internal/store/local` checks the distribution of the delays. No test runs two hosts.
- **Cost.** A checkpoint that fails late is retried later than before.
- **Limits.** The hosts do not coordinate, so rounds still collide, and commits wait for the retry. Each host had 3 failed checkpoints in 120 s of steady overwrites, and 5 in a catch-up that took between 40 and 60 s.
  That breaks no promise: the hosts recover by themselves, nothing is lost, and staleness shows the wait. `docs/store-protocol.md` describes it.
