# K289: old outbox disks undo the expiry of a staged transaction

- **Found by** an independent tester (a model), as a lead from the code.
- **How it showed.** On real processes: stage a part, copy the outbox's disk, and wait 10 minutes, until the commit gets `STREAM_FENCED`. After a restart on the copy, the same commit succeeded and became visible.
- **Cause.** The expiry was no data entry, so no cut covered it, and the head of the copy matched that of the stores.
- **Fix.** The expiry of a staged transaction or of a stream, and the discard on a full disk, are data entries. `STREAM_FENCED` waits for their cut, and disks that lack the cut halt. `STREAM_NOT_FOUND` waits for the cut of the partition's newest expiry, eviction or deletion; the first fix left that out.
- **Test.** `TestCutCoversEachExpiry`, `TestStreamNotFoundWaitsForTheCutOfTheRemoval`.
- **Cost.** At most one empty generation for each expiry. A snapshot does not record the newest removal, so after loading one, `STREAM_NOT_FOUND` waits for the cut of its last entry. No format changes.
