# K1541: a host of `d64f3d93` opens a newer host's segments, and serves replaced values

**Found by** a model that tested upgrades. A `disk` host was upgraded, flushed, and was started with `d64f3d93` on the same directory. It answered with a replaced value, or panicked.

**Cause.** Compressed nodes and footers of version 2 were added while the directory still said format 4. `d64f3d93` skips a footer's version byte. No release had the bug.

**Fix.** A node marks its directory with format version 5 before it writes anything, and `d64f3d93` refuses that.

**Test.** `checkDowngradeIsRefused` in `TestRollingUpgradeUnderLoad/d64f3d93`.
