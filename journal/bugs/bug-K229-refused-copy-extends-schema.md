# K229: a refused table extended the schema if it was already published

Found by an independent tester (a model), as a lead: `checkReadableTables` runs only for unpublished tables.

**How it showed.** A copy checks every leaf again, so nothing wrong was read, and a first start removed its slot and stream. But the table's feature group stayed in the cluster's schema.

**Cause.** The copy extended the schema before it locked and checked the leaves.

**Fix.** It does so afterwards.

**Test.** `TestUnreadableTableThatIsAlreadyPublishedIsRefusedWithoutAChange`.

**Also considered.** Checking all tables at every start would stop a capture that needs only the slot (`TestTableThatBecomesUnreadableIsStillFollowed`).

**Cost.** None.
