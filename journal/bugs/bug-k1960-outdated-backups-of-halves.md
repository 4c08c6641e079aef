# K1960 and K1961: the backups of halves that no replica maintains

**Found by** a tester (a model) on real processes. `d64f3d93` has both. The code assumed that once a shard has halves, only those get new backups.

## K1960: a shard's only usable backups were deleted

One host divided its shard, backed up the halves, and went down. Its sibling lacked the space to divide, and backed up the whole shard, to which the archive was trimmed. When the first returned, it deleted those backups,
because each half had two. Until the halves' next uploads had ended, no generation could be restored.

**Fix.** Only the backups of a descendant that are at least as new as the ancestor's newest count as its replacement, also for `archive_retention`. So a removal never changes what the archive must reach.

**Test.** `TestOlderBackupsOfTheHalvesDoNotReplaceThoseOfTheShard`.

## K1961: erased values stayed in the halves' backups

After a rollback of all disks to before a split, the cluster served the whole shard again. Erasure looked only at a shard and its ancestors, so status called a value erased that the halves' backups had.

**Fix.** A backup writer now reads the location's split count, as a restoring replica always did, so the hosts divide their shards again. Until then the objects of descendants hold erasure back.
Deleting the descendants' objects instead was rejected: a sibling may be writing them, and a restore would still plan for the split that the location records.

**Cost.** One more listing before each backup, and two for each round of erasure.

**Tests.** `TestBackupsOfDescendantsHoldErasureBack` and `TestSplitOutlastsARollbackOfAllDisks`.
