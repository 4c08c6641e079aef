# K1842: a late write of an interrupted restore survived erasure, and blocked the next restore

**Found by** a tester (a model), with a bucket that committed a request seconds after its sender had been killed. `d64f3d93` has it too.

**Cause.** Each attempt of a restore has its own history, and removes those of earlier attempts only once, at its start.

**Fix.** In a restored cluster, a history without a marker or the record of a restore is abandoned. A restore ignores it, and each outbox node removes its objects before it reports a round of erasure as complete.

**Cost.** In a restored cluster, one listing of all its objects for each outbox node and round.

**Test.** `TestLateObjectsOfAnInterruptedRestoreAreIgnoredAndRemoved`.
