# K36: an old export overwrote live writes under a reused backfill name

- **Found by** an earlier run.
- **How it showed.** A job that ran again after its backfill had ended opened a new one with a later begin generation.
- **Cause.** The guard was opt-in, and knew only 64 names.
- **Fix.** The name of an ended backfill is always refused. The sequencer's snapshot keeps a 64-bit hash of the last million names. The outbox cannot tell a new export from an old one, so no fix keeps reuse working. A restored cluster still starts without names.
- **Test.** `TestUniqueNameIsRefusedAfterItsBackfillEnds`.
- **Cost.** A breaking change: a job needs a new name for each run. The audit's recorder now uses one. Up to 8 MB in a snapshot.
