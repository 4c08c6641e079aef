# K240: a full-disk test timed out under the race detector

**Found by** a CI run at a load average of about 170: `TestFollowerWithSmallDiskCatchesUpAfterTheTrim` used up its 40 s.

**Cause.** The test, not the product. It took 18 s on eight idle cores. Pebble's `vfs.MemFS` extends a file one byte at a time in `WriteAt`,
and copies the whole file at each sync. The full-disk tests use the real segment sizes, so that dominated.

**Fix.** These tests simulate no power loss, so their bounded file system now keeps real files and skips syncs. The test takes 6 s. Its load, limits and timeout are unchanged.

**Cost.** None.
