# K35: appends on a shortened history

Found in an earlier review, and reproduced by an independent tester (a model).

**How it showed.** After a majority of the outbox had lost its disks, appends were acknowledged with generation numbers that the stores held with other contents. Reads with their tokens lacked them.

**Cause.** The group resumed from the survivor. The sequencer halted only if a coordinator called before its head had passed the published generation.

**Fix.** The group [no longer resumes from a minority](bug-K72-recovery-overwrites-good-logs.md). For an accepted loss, and for old disks, each cut names its Raft epoch, and the first cut of
an epoch waits until a coordinator leader has compared the head with the published generation and with the newest one that any replica reports (`internal/outbox/head_check.go`).
The halt need not be stored: no cut follows it, so every later leader repeats the check.

**Test.** `TestRestartedSequencerCutsNothingBeforeACoordinatorHasCheckedItsHead`.

**Cost and limits.** After a majority of outbox set 0 has restarted, appends wait for the coordinators and one replica, and fail with `OUTBOX_UNAVAILABLE` after 3 s. The check does not wait more than 500 ms for
the other replicas, so it misses an unpublished generation that only replicas which are down have. Waiting for all of them would let any lost replica stop the appends.
