# K124: staleness ignores staged backfill chunks

**Found by** an independent tester (a model): 5 s after a chunk was acknowledged, a read with `max_staleness` of 1 s succeeded, reported 50 ms, and lacked the chunk.

**Cause.** Staleness is measured against the sequencer's head. A chunk was acknowledged when it was durable, and entered a cut later.

**Fix.** `StageBackfillChunk`, and each repetition of it, returns only once a committed cut holds the chunk, as an append does. A backfill whose caller waits for
the pacer or for the floor does not count as idle. Waiting chunks have 256 MiB of their own, so that they cannot get live appends refused.
`genpin backfill` lost its second progress bar, because nothing is left to admit after the last chunk.

Counting staged chunks instead would fail every `max_staleness` read, of all stores, for as long as a backfill is paced. That is the failure that backfills exist to prevent.

`BeginBackfill` still reports a chunk whose call timed out as staged, and separately what is admitted. Reporting only admitted chunks would let a caller give a used sequence number to other events.

**Test.** `TestChunkIsAcknowledgedOnlyWithItsCut` and `TestPausedBackfillDoesNotExpire` in `internal/outbox`, and `TestStalenessCoversAcknowledgedBackfillChunks` in `test/streams`.
`TestChunkFarAheadOfTheCutsIsDelayedButStaged` asserted the early acknowledgement, and was replaced.

**Cost.** A call waited 1 s at most, and now waits for as long as the store is behind, or up to a retention window if the backfill rewrites rows. A program with a short timeout must repeat the chunk,
which is safe. One that sends a chunk at a time gets one chunk into each cut; `genpin backfill` of a million edges on loopback took 16.5 and 16.7 s before, and 16.7 and 16.8 s after. The guarantee holds once outbox set 0 is upgraded.
