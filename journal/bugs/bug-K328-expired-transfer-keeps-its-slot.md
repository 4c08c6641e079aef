# K328: stalled `ListItems` calls kept a shard's transfer slots

- **Found by** an independent tester (a model). Two clients that stopped receiving made all other listings and peer copies from a replica fail until they cancelled.
- **Cause.** The slot was released when `SendCheckpoint` returned, and that stayed blocked in `Send` after its snapshot had expired.
- **Fix.** The slot is released when the snapshot expires, after 30 s without progress.
- **Test.** `TestExpiredTransferReleasesItsSlotOnce`.
- **Cost.** The slots no longer bound the number of stalled calls. Each keeps its flow control buffers, about 8 MiB on the outbox node, until its client cancels or disconnects.
