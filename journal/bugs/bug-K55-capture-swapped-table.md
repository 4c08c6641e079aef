# K55: a table swapped during the snapshot was published as empty

Found by an independent tester (a model).

**How it showed.** The copy read the new table, whose rows the snapshot does not see.

**Cause.** A query resolves names with the newest catalog.

**Fix.** 8aafbad compares the OID when it locks the table. The lock does not prevent a rename of the schema, however, and one that was reverted before the end of the copy went unnoticed. Each query's result now has its table's OID checked.

**Test.** `TestTableThatIsSwappedAfterTheSnapshotIsNotPublishedAsEmpty`, `TestCopyDoesNotReadATableOfASwappedSchema`.

**Cost.** None.
