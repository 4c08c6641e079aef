# K141: a copy published a commit that waited for the standby

Found by an independent tester (a model).

**How it showed.** genpin returned an update that no session of the source could see.

**Cause.** A slot's snapshot counts a transaction from its commit record on. PostgreSQL 18.7 fixes the same cause, because a query with such a snapshot can also set wrong hint bits, which corrupts the source.

**Fix.** Before it imports the snapshot, capture waits for every transaction that has an id.

**Test.** `TestCopyDoesNotPublishACommitThatWaitsForAStandby`.

**Cost.** A copy waits for a third round of running transactions.
