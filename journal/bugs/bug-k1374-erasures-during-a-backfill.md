# K1374, K1375, K1320: erasures during an open backfill

Independent testers (models) found these on real processes, and a reviewer (a model) found the first two by reading.

| Bug | How it showed | Cause |
|---|---|---|
| K1374 | After 250,000 erased ids and 600 single erasures, every replica exited with `record has 1288156974 bytes`, also at each restart | The digests of the erased ids were a list in the shard's control, and each generation that added one logged the whole list |
| K1375 | After 2.25 million, every checkpoint and backup was "corrupt" | The list was in the checkpoint's first frame. Only the reader had the limit of 40 MiB |
| K1320 | A backfill's `put_key(555, ann)` for the erased ann deleted the key, which named bob | A put was turned into a delete. That equals a skip for every row but a unique key |

**Fix.** From format version 5 on, each digest is a row ([erasure.md](../erasure.md#bounds)), and an excluded put is left out. At version 4 the list and the delete
stay, because a replica of `d64f3d93` must reach the same state. But a commit has the list once, a reader takes a header of up to 1 GiB, and the writer checks the reader's limits.

**Cost.** Each commit with a backfill's mutations makes one more lookup, and one for each owner once there are exclusions: 0.06 and 2.7 µs for an edge. The generation that ends the backfill
deletes them all: 0.4 s for 250,000 in one shard, and 5.2 s for 2.25 million (one run each, on a shared machine).

**Tests.** `TestCommitSizeDuringBackfillIsBounded`, `TestExpandedBatchesMatchTheModel` (which raises the format at a random generation), `TestHeaderAboveChunkLimitIsReadable`,
`TestWriterRefusesChunkThatReaderWouldRefuse` and the simulation's `TestBackfillsSkipAnErasedEntity`.
A host that `d64f3d93` had brought into either state caught up within a second of its start with the new binary, and discarded nothing.
