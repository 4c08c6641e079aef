# K1923 to K1925: DDL and maintenance that left the same catalog rows

A tester (a model) of [the comparison of catalogs](../kafka-catalogs.md) found them with the real connector.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| K1923 | Fresh reads gave the old values after `ALTER COLUMN ... TYPE ... USING` | The column had been added with a default that was then dropped, and the table had no TOAST table. `VACUUM FULL` updates the same rows | Any update of a column that has neither counts as a new type | `TestRewriteOfAColumnThatWasAddedWithADefaultStopsCapture` |
| K1923 | The same after two columns with defaults were dropped and one was added | The sum of their numbers fell | A new column beside a dropped or renamed one stops capture if any column has a stored default | `TestDroppedColumnsHideNoNewDefault` |
| K1924 | `REVOKE ALL` stopped capture | It updated every column, as `ATTACH PARTITION` does | The heartbeat has each column's privileges. If they have changed, only a published parent with the same columns, or an END with an unknown table, stops capture | `TestRevokeOfThePrivilegesOnAllColumnsStopsNothing` |
| K1925 | Each snapshot was refused beside an inactive slot | A new slot inherits the oldest `catalog_xmin`, so DDL of long ago seemed to have been running | A `catalog_xmin` that an inactive slot shares is not used | `TestCatalogXminThatIsInheritedFromAnInactiveSlotBoundsNothing` |

**Costs.**

- `VACUUM FULL` of the table of K1923 stops capture, once for each such column. The order of the command ids was considered: `ALTER TYPE` updates the column before the table, and `VACUUM FULL` after it.
  But a `SET NOT NULL` in the same transaction reverses that.
- Beside an inactive slot, a transaction with nothing but DDL that is running when the snapshot begins is missed (K1921), as with a slot that exists already. Ignoring the bound beside any other slot would
  have lost it for every database with a second consumer. An active slot that is behind still stops capture, until it has passed the DDL and the connector has taken another snapshot. The message says so.
