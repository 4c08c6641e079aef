# K174: a partition or column that was dropped after the snapshot ended capture

Found by an independent tester (a model).

**How it showed.** The first copy of a process exited with SQLSTATE 42P01 or 42703, although the source was valid.

**Cause.** A copy uses the snapshot's names, which PostgreSQL resolves with the newest catalog. The error counted as permanent. The fix of K141 had made the interval long (K173).

**Fix.** A missing table, schema or column is a transient error in a copy. The next attempt reads the new catalog, and refuses it if the mapping no longer fits.

**Test.** `TestFirstCopyIsRepeatedIfANameOfItsSnapshotIsGone`.

**Cost.** None.
