# K236: `REINDEX SYSTEM` during a copy froze the source for 2 minutes

Found by an independent tester (a model).

**How it showed.** No new connection succeeded after `REINDEX SYSTEM` or `VACUUM FULL pg_attribute`, until capture gave up its copy.

**Cause.** As in [K233](bug-K233-reindex-deadlocks-copy.md), with the catalog's locks, which the copy's transaction kept from its queries.

**Fix.** Those queries run in a savepoint that is rolled back, so the transaction keeps locks only on the copied leaves.

**Test.** `TestCatalogMaintenanceDoesNotWaitForTheEndOfACopy`.

**Cost.** One more round trip for each leaf.
