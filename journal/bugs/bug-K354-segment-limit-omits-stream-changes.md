# K354: source checkpoints made one archive segment of gigabytes

- **Found by** an independent tester (a model), on real processes. 973879a has it too.
- **How it showed.** 8 streams had saved a checkpoint of 64 KiB and appended small transactions while `backup_url` failed for 40 s. The writer then took 3,609 MiB, and wrote one segment of 822 MiB.
  After 68,000 such appends, the segment exceeded the 4 GiB of an S2 block. Every attempt built it again, so the archive stopped for good, and a restore gave generation 244 of 6,016.
- **Cause.** `buildSegment` compared only cuts and mutations with the limit. It added the stream changes afterwards, and each has its stream's whole checkpoint.
- **Fix** (`internal/outbox/stream_change_reader.go`). Each generation receives its changes before it is measured. The first run now takes 728 MiB, with segments of at most 29 MiB.
- **Test.** `TestSourceCheckpointsCountTowardsTheSegmentLimit`.
- **Cost.** Up to 1 MiB of each partition's log is read twice at the end of a full segment. No format changed, so the archive still has a stream's checkpoint in every generation that changes the stream.
