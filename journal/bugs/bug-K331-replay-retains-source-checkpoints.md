# K331: an outbox node that replays its log retains every source checkpoint

- **Found by** an independent tester (a model), as a lead from the code.
- **How it showed.** On real processes, 8 streams saved a checkpoint of 64 KiB once, and then 6,000 small transactions each, while the graph replica was down. When it caught up from a restarted outbox node, that node took 4,110 MiB.
  With the same bytes in events it took 515 MiB. No message limit was exceeded and publication did not stall: cuts and subscriptions carry no checkpoint, and `MaxPendingBytes` counts whole entries.
- **Cause.** Each entry repeats its stream's checkpoint, which no byte count includes. So one load of 4 MiB could span 4 GiB of log, and its sections aliased all of that.
- **Fix** (`internal/outbox/feed/generation_reader.go`). Once a load has passed 128 KiB of checkpoints and resume positions in a partition, it copies the sections of small entries. The same run takes 191 MiB.
  Counting checkpoints in `byte_count` was not chosen, because the released readers compute an entry's size from its body.
- **Test.** `TestSmallTransactionsRetainNoSourceCheckpoint`.
- **Cost.** One more copy of those sections. The log still has a checkpoint in each entry, and a load still reads them all.
