# K1684: a restore of a restored cluster was closed

**Found by** a tester (a model), on real processes.

**How it showed.** A restored cluster was restored again, to a time before its own restore. Every read got `CLUSTER_CLOSED` until `genpin open`.

**Cause.** A restore clears `open_generation` in the cuts that it copies, so that the stores replay them without old versions. The next restore took that for an initial load.

**Fix.** The copies keep the value in `original_open_generation`, which only a restore reads. Copies by `d64f3d93` lack it, and still give a closed cluster.

**Cost.** A few bytes in each copied cut.

**Test.** `TestRestoreOfCopiedGenerationsIsOpen`.
