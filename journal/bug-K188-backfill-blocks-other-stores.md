# K188: a backfill that waits for the floor blocks those of other stores (open)

**Found by** an independent tester (a model): beside a graph backfill that rewrote three budgets, a backfill of one feature row took 66 s. New with the fix of K81; before it, the same graph backfill stopped all publication.

**Cause.** The history limit is per store, but all chunks are in one bulk partition, which a cut takes in order.

**Not fixed**, and no fix was built. It needs a bulk partition for each store, or the limit applied before a chunk is staged. Admitting the blocked chunks whenever another store waits would bring K81 back.

**Test.** `TestBackfillThatWaitsForTheFloorDoesNotBlockOtherStores` in `test/streams`, expected to fail.
