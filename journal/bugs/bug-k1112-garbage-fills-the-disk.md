# K1112: garbage filled a disk that the data fitted

**Found** by reading, while fitting 150 million customers on disks of 24 GiB.

**How it would show.** A host of the `disk` engine stops with `DISK_FULL`, and holds publication back for ever, while a fifth of its segments is garbage.

**Cause.** Compaction began at 20% of garbage, whatever the free space.

**Fix.** It also begins once the garbage exceeds the free space, down to 5%.

**Test.** `TestGarbageLimitFreesSpaceWithoutNewWrites`.
