# K214: a timeout hides the pending head check

**Found by** a developer (a model): `TestRestartedSequencerCutsNothingBeforeACoordinatorHasCheckedItsHead` failed once on a loaded machine. It is a regression of [K197's fix](bug-K197-halted-outbox-answers-from-old-disks.md).

**Cause.** `readHead` reported the error of its last call. If its timeout expired during that call, the message said only `DeadlineExceeded`.

**Fix.** It reports the pending head check if any call has seen it.

**Test.** The same test, which meets the case only by chance. No test forces that timing.
