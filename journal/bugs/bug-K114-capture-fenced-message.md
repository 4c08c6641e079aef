# K114: a fenced instance advised dropping the live slot

Found by an independent tester (a model).

**How it showed.** It reported lost changes, and told the operator to load a new cluster.

**Cause.** It compared the slot with its own outdated checkpoint.

**Fix.** Already fixed by the rewrite in 8aafbad ([change capture](../change-capture.md)): the owner of a slot is checked against the stream's current checkpoint, and a write precedes every drop.

**Test.** `TestFencedInstanceNamesItsSuccessorAndLeavesTheSlot`.
