# K103: putting deleted edges again stops publication on Pebble

**Found by** an independent tester (a model): putting edges on a node whose earlier ones had been deleted and cleaned up stopped publication for over a minute.

**Cause.** The seek for a row's newest version was bounded only by the key. If the row had none, Pebble stepped over its own tombstones of all later subkeys, so the work was quadratic.

**Fix.** `seekVersion`, which writes, point reads and cleanup share, bounds the iterator to the subkey. The second seek, which only counted keys, is gone (K104).

**Test.** `TestPebbleWorkIsLinearInDeletedSubkeys` in `internal/store/mvcc` counts key comparisons. In the reproduction, 50,000 edges are now visible after 0.6 s.

**Cost.** One small allocation for each seek. A scan still passes Pebble's tombstones once, until they are compacted.
