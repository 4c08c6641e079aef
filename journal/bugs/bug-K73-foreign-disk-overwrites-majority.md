# K73: one foreign outbox disk destroys two good ones

Found by an independent tester (a model). The cause, the fix and its cost are those of [K72](bug-K72-recovery-overwrites-good-logs.md).
The member with that disk waits until an operator replaces or empties it, and the others go on. See `TestNoMixOfDisksDestroysACommittedEntry` and `TestRunningMemberIgnoresAForeignMajority`.
