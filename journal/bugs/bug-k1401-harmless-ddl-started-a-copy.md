# K1401: four harmless kinds of DDL started a copy

A tester (a model) found them. Beside one open transaction, the copy waited, and default reads failed.

| DDL | Cause | Fix |
|---|---|---|
| A grant or default on a `NOT NULL` vector | The definition had the column's `xmin`, to notice a `NOT NULL` that was dropped and set again | Only a NULL in that interval matters, and the slot has it. That row now asks for the copy |
| Attaching an empty table that is older than the newest partition | New members were those with the highest OIDs | If those do not give the saved hash, the latest attachments are tried |
| `ADD UNIQUE USING INDEX` | A key was identified by its index, and then by its constraint | The definition is also computed as it was before each constraint. The probe now watches `pg_constraint` |
| A new type of an unmapped column, under `FOR ALL TABLES` | The table has a new file | None. `SET UNLOGGED`, an update and `SET LOGGED` in the same transaction leave the same catalog rows and no change in the slot. The manual now lists it. A publication that names the table, as capture's own does, needs no copy |

The checkpoint's format is unchanged. Each alternative counts only if it gives the saved hash, so a wrong guess costs a copy. The definition of earlier releases is one of them, so an upgrade copies nothing.
A downgrade copies a table with such a vector.

**Test:** `TestDDLThatKeepsKeysAndRowsCausesNoCopy`. The script in `test/knownissues` has the fourth statement, and is expected to fail.
