# K330: every archive segment repeated the checkpoints of all streams

- **Found by** an independent tester (a model), and reproduced on real processes: with 16 idle streams of 64 KiB, every segment of a few small appends had their checkpoints. At the limits that is 512 MiB every 2 s.
- **Cause.** Each segment began with the set's whole stream table, so that it alone gave the streams of its generations.
- **Fix** (`internal/outbox/archive/stream_table.go`). A table above 64 KiB is written only in a writer's first segment, after a gap, after 8 times its size in events, and once every shard has a backup after the previous table.
  The last rule keeps the table among the segments that a restore needs anyway. A restore reads backwards to the nearest table and applies the changes; at a gap it takes an earlier generation. Trimming makes the same search, and keeps what it reads.
- **Tests.** `TestCheckpointsOfIdleStreamsAreRestoredWithoutBeingRepeated` in `test/restore`; `TestTableSchedule`, `TestTrimmingKeepsTheStreamsOfEveryLaterGeneration` and `TestStreamsAreNotCollectedAcrossAGapOrAnotherHistory` in `internal/outbox/archive`;
  `TestGapAfterTheStreamTableGivesAnEarlierGeneration` in `internal/outbox/restore`.
- **Cost.** All earlier segments stay readable, and a set with a table of up to 64 KiB writes the same format as before. Trimming reads a segment whenever the trim generation changes. With a larger table:
  - A segment without a table has the magic `GPARCH\x00\x03`, which earlier releases refuse. With the old magic, an earlier writer would have continued it with no streams, and then removed the last table.
    Until it is upgraded, an earlier outbox node counts archive failures and cannot serve such segments, an earlier store host may fail its backups, and an earlier `genpin restore` fails.
  - The archive is longer by up to 8 tables' size in events, and its writer lists the backups every 10 s.
  - A segment that has a large table still takes its time to upload.
  - The backups are seen with a delay. Until the next table, a damaged segment between the previous table and the newest backups makes a restore stop before it, or fail if no backup is that old.
- **No broken promise.** The last item remains. The fault model requires that the archive survives, `docs/operations.md` says that a restore needs every segment since the last table,
  and the restore gives one whole generation or an error (`TestGapAfterTheStreamTableGivesAnEarlierGeneration`).
