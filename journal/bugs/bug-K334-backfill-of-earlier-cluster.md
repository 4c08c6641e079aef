# K334: a backfill of an earlier cluster continues in the new cluster's backfill

**Found by** a developer (a model), who looked for the mistake of [K327](bug-K327-producer-of-earlier-cluster-gets-receipt.md) in backfills.

**How it showed.** A loader outlived the recreation of its cluster under the same id, and a new backfill began at the same generation, as is usual in an initial load. The old loader's chunk was acknowledged as a repetition, or staged in place of the new loader's, and its `EndBackfill` ended the new backfill. `genpin backfill` exited with status 0, although its first chunks were in the earlier cluster.

**Cause.** Only `begin_generation` identified a backfill, and generations start again in every cluster.

**Fix.** `BackfillState` has the `history_id`. The outbox answers a chunk or an end with another one with `HISTORY_MISMATCH`. `genpin backfill` sends it.

**Test.** `TestRequestsOfAnEarlierClusterAreRefused` in `internal/outbox`.

**Cost.** At most 11 bytes in each message. A program that builds its own chunks must copy the field. A `genpin backfill` that outlives a restore under the same id must be repeated.
