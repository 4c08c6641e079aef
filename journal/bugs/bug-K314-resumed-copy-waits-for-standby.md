# K314: capture waited for a standby to continue a copy that it had to discard

Found by a developer (a model), from a lead in the code.

**How it showed.** A copy was interrupted, the mapping changed, and a standby of `synchronized_standby_slots` was down. Capture saved nothing, although the new copy needs no change from the slot.

**Cause.** `resumeCopy` checked the standbys before it compared the catalog with that of the staged copy.

**Fix.** It compares the catalog first, which also saves a snapshot.

**Test.** `TestInterruptedCopyOfAnotherMappingIsDiscardedWhileASynchronizedStandbyIsDown`.

**Cost.** None.
