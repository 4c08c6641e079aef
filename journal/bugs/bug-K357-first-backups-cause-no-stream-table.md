# K357: the first backups of a cluster caused no stream table

- **Found by** an independent tester (a model), on real processes. It is a regression of the fix of [K330](bug-K330-segments-repeat-all-checkpoints.md), and in no release.
- **How it showed.** Two streams had checkpoints of 40 KB, and every shard had its first backup at generation 177. With the segment of generations 22 to 25 damaged, `genpin restore` gave generation 22 of 258.
- **Cause.** The trim generation is 0 until every shard has two backups, and no node listed the backups while it was 0. So the only table was that of generation 9.
- **Fix** (`removeSegments` in `internal/outbox/archiver.go`). A writer whose last segment has no table lists the backups every 10 s, whatever the trim generation is. The same run restores the head.
- **Test.** `TestFirstBackupsCauseAStreamTable`.
- **Cost.** Those listings, on one node of each set with a table above 64 KiB.
- **Not changed.** The table follows in the first segment after the listing, so an idle set gets it with its next generation. Until then a restore needs the segments since the previous table, as the journal of K330 says.
