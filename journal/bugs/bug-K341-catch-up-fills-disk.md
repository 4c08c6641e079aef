# K341: a store host that catches up fills its disk for good

- **Found by** an independent tester (a model).
- **How it showed.** A graph host of 12 shards with 106 MiB on a disk of 230 MiB was stopped for 80 s beside 2 MiB/s of overwrites. Within 10 s of its start it was `DISK_FULL` with no checkpoint written, and stayed so. A disk of 3 × filled too.
- **Cause.** Nothing slowed the follower for the checkpointer. Once the log had taken the space of a round of checkpoints, nothing could trim it.
- **Fix** (`internal/store/local/admission.go`). A follower asks for admission before it commits generations. A commit must leave the space of a round, and a refused one starts the round.
  Meanwhile the follower reports `DISK_FULL`, and still commits floors and collects, because history can be what keeps the round from fitting. On a disk below 1 GiB, a step takes at most 1/256 of it, or one generation.
  The margin includes a log segment: even a commit of a floor can extend the segment with zeros.
- **Result.** The original case and the one at 3 × pass. One shard on a disk of 2.1 × peaks at 220 of 230 MiB, and catches up within 10 s.
- **Tests.** `TestCommitsLeaveTheSpaceOfCheckpoints` and `TestHistoryIsCollectedWhileCommitsWaitForSpace` in `internal/store`, and `TestConcurrentCommitsShareTheSpareSpace` in `internal/store/local`.
- **Cost.** One `statfs` for each commit. A catch-up on a small disk proceeds at the pace of the checkpoints, and the host fails `/healthz` while it waits.
  A disk without the space for a round stops commits at once, and not only when its last byte is used. No format changed.
- **Limits.** A disk that an earlier release has filled needs more space once. The space of a shard that is being restored is not reserved in advance; since K379 its restore waits for a round.
