# K124: staleness ignores staged backfill chunks (open)

**Found by** an independent tester (a model): 5 s after a chunk was acknowledged, a read with `max_staleness` of 1 s succeeded, reported 50 ms, and lacked the chunk.

**Cause.** Staleness is measured against the sequencer's head. A chunk is acknowledged when it is durable, and enters a cut later.

**Not fixed.** Two designs were considered, and neither was built:

- Counting staged chunks fails every `max_staleness` read, of all stores, for as long as a backfill is paced. That is the failure that backfills exist to prevent.
- Acknowledging a chunk only with its cut blocks a call that is documented to wait 1 s at most for as long as the store is slow, and for a retention window if the
  backfill rewrites rows (K81). Existing programs would time out, and one that sends a chunk at a time, as `genpin backfill` does, would get one chunk into each cut.

The documents now say that a chunk counts from its admission. `EndBackfill` returns after the last admission, so staleness and its session token cover a backfill that has ended.

**Test.** `TestStalenessCoversStagedBackfillChunks` in `test/streams` shows the gap, and is skipped as an expected failure.
