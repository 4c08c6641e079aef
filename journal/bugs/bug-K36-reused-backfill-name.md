# K36: an old export overwrote live writes under a reused backfill name

- **Found by** an earlier run.
- **How it showed.** A job that ran again after its backfill had ended opened a new one with a later begin generation.
- **Cause.** The guard was opt-in, and knew only 64 names.
- **Fix.** The name of an ended backfill is always refused. The sequencer's snapshot keeps a 64-bit hash of the last million names. The outbox cannot tell a new export from an old one, so no fix keeps reuse working.
- **After a restore.** The first fix let a restored cluster start without names. The archive's writer of set 0 now keeps them, with those of open backfills, in one object that it replaces before it archives the beginning of a backfill. The restore adds the names in the cuts that it copies, which is all that an archive of `bbb1c4a` has (it stored the names of trimmed cuts nowhere), and puts them in the genesis record. A list in every segment would have cost up to 8 MB every 2 s. A backfill that began in the last, unarchived seconds is unknown to the restored cluster, like all else of those seconds.
- **Test.** `TestUniqueNameIsRefusedAfterItsBackfillEnds`, and in `test/restore` `TestRestoredClusterRefusesEarlierBackfillNames` and `TestRestoreTakesBackfillNamesFromTheCutsIfTheirObjectIsDamaged`.
- **Cost.** A breaking change: a job needs a new name for each run. The audit's recorder now uses one. Up to 8 MB in a snapshot, in the new object `GENERATION.names` and in a genesis record; older binaries ignore the last two. After its first backfill, a cluster checks every 2 s that the object exists.
