# K57: the documented `TRUNCATE` trigger left items

Found by an independent tester (a model).

**How it showed.** Under `REPEATABLE READ`, items of rows that the transaction did not see remained.

**Cause.** The trigger's `DELETE` used the transaction's snapshot.

**Fix.** Already fixed by the rewrite in 8aafbad ([change capture](../change-capture.md)): `TRUNCATE` causes a copy, and the trigger is gone.

**Test.** `TestTruncateRemovesRowsThatItsSnapshotDoesNotSee`.
