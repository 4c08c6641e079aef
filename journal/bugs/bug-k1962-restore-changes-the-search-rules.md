# K1962: a keyword search from before the upgrade could not be replayed

**Found by** a tester (a model) on real processes. `genpin replay` failed with another digest. The bug was never released.

**Cause.** A restored cluster begins at format version 5, so its first generation was searched under [the new rules](../search-rules-by-generation.md), although it stands for one that had the old.

**Fix.** If the restored generation had the old rules, the new ones begin with its successor.

The tester also noticed, by reading, that a restore dropped the pending narrowing of a write set. That left the wider set, which can only fail more reads. It is now copied.

**Cost.** A cluster that is restored from format version 4 searches as `d64f3d93` did until its first write.

**Tests.** `TestRestoredGenerationKeepsItsSearchRules` and `TestRestoreKeepsThePendingNarrowingOfAWriteSet`.
