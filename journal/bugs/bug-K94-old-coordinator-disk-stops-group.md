# K94: an old disk stops coordinators that resumed without it

Found by an independent tester (a model). The cause, the fix and its cost are those of [K72](bug-K72-recovery-overwrites-good-logs.md).
The member with that disk waits until an operator replaces or empties it, and the others go on. See `TestSurvivorResumesAfterTheLossIsAccepted`.
