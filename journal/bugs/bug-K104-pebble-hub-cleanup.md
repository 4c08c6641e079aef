# K104: cleaning up a deleted hub delays all writes on Pebble

**Found by** an independent tester (a model): for a minute after the floor passed a deleted node with 50,000 edges, writes were visible up to 7 s late.

**Cause.** After each removed tombstone, the engine sought from the start of the key, over everything that it had already deleted, to learn whether the key still existed.

**Fix.** That answer only maintained `Statistics.KeyCount`, which only tests read. The Pebble engine no longer counts keys; its tests count them by reading the database, so the model
comparison is unchanged. A counter row for each key would have added a write to every mutation.

**Test.** `TestPebbleWorkIsLinearInDeletedSubkeys` in `internal/store/mvcc`. In the reproduction the slowest write went from 6.1 s to 0.4 s, on a busy machine.

**Cost.** None.
