# K310: a store disk of 2.5 times the data fills after an initial load

- **Found by** an independent tester (a model), who tested the spooling of slow transfers.
- **How it shows.** A host of 4 shards, with 80 MiB of data and history on a disk of 200 MiB, got a load and then overwrites of about the data's size within the first `checkpoint.interval`.
  Two shards got a checkpoint, and the others `ENOSPC` at each retry. The log was never trimmed, and publication stopped with `disk full`. On a larger disk the peak was 224 MiB.
  The sizing table gave 2.1 × (data + history), plus 1.25 × one shard. The bug predates spooling.
- **Cause.** `isCheckpointDue` in `internal/store/local/checkpointer.go` waited until the log exceeds the data by a threshold, which is 0.7 to 1 × the data up to 1 GiB. The log stays until every shard has a checkpoint, so the peak is 2.7 to 3 × the data.
  From the code, and not measured: above 2 GiB it is 2.35 to 2.5 ×.
- **Fix** (`internal/store/local/space.go`). A round of checkpoints also starts once the log exceeds the space that the round would leave free, or 1.05 × the data. The second rule covers a disk that hosts share.
  Neither starts a round that cannot fit. While space is short, removed files are freed at once, and a disk below 4 GiB has smaller log segments. The sizing table gives 2.1 × again.
- **Result.** The original case peaks at 150 MiB and fails no read; before, it failed 31 of 125. On a disk of exactly 2.1 × (168 MiB) the peak is 142 MiB with 4 shards and 165 MiB with one.
- **Test.** `TestLoadAndOverwritesFitTheDocumentedDiskSize` and `TestRoundTrigger` in `internal/store/local`.
- **Cost.** A disk below about 3 × gets more checkpoints. At 2.1 ×, a host of 4 shards writes its data once for each 0.4 × of log, and a host of one shard for each 0.05 ×. An initial load can include a round. No format changed.
- **Limits.** A disk that is already full needs more space once. Commits are not slowed during a round, so with one shard at 2.1 × they must stay below 5% of the data while its checkpoint is written.
