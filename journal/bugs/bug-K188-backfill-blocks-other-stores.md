# K188: a backfill that waits for the floor blocks those of other stores

**Found by** an independent tester (a model): beside a graph backfill that rewrote three budgets, a backfill of one feature row took 66 s. New with the fix of K81; before it, the same graph backfill stopped all publication.

**Cause.** The history limit is per store, but all chunks are in one bulk partition, which a cut takes in order.

**Fix.** A cut lists the stores that have no room (`paused_stores`), and the bulk partition's leader stages no chunk of theirs. The chunks that were staged before the pause still wait for room, unless
an entry of another store is behind them. Without the pause that would bring K81 back. With it, the excess is what was staged ahead: the caller's concurrent chunks, and at most 8 MiB and one chunk.

A bulk partition for each store would change the format of every cut, and of the archive.

**Test.** `TestPausedBackfillDelaysNoOtherStoreAndCanBeCancelled` in `internal/outbox`, and `TestBackfillThatWaitsForTheFloorDoesNotBlockOtherStores` in `test/streams`.

**Cost.** One optional field in a cut, which an older sequencer drops, and a generation for each pause and each resumption.
