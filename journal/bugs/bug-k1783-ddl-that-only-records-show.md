# K1722, K1783 to K1785, K1833, K1834, K1880, K1920 and K1921: Debezium's heartbeats were compared as sums

Testers (models) found K1722, K1833 and K1834 with the real connector. Developers (models) found the others by reading. [The design](../kafka-catalogs.md) has the options, the cost, and what leaves no trace.

| Id | How it showed | Fix | Test |
|---|---|---|---|
| K1783 | Fresh reads gave old values after DDL between a snapshot and the first heartbeat, after a new label or column was used and renamed, and after a filled table was attached | The first catalog is compared with the snapshot's transaction id. Rows are compared with the labels and columns. An attached table must be empty | `TestFirstHeartbeatShowsTheDDLSinceTheSnapshot`, `TestRecordsShowWhatTheCatalogsLeaveOpen` |
| K1784 | The same after undone DDL: a schema's rename, a rename with a new owner, swapped column names, another replica identity, `SET UNLOGGED` | The records of the interval decide. A new TOAST table or an updated unique index shows the rest | The latter, and `TestUndoneUnloggedTableOrIdentityIndexStopsCapture` |
| K1833 | The same after a mapped table was a partition for one transaction | An update of the table and of all its columns stops capture if a parent can have been published | `TestTableThatWasAPartitionForATimeStopsCapture` |
| K1920, K1921 | A tester (a model) of the fix for K1783 swapped two schemas during a snapshot, and renamed a label in a transaction that had begun before it | A schema's `xmin` counts too. So do the ids from the new slot's `catalog_xmin` on, and those of the transactions that follow the snapshot | `TestFirstHeartbeatShowsTheDDLSinceTheSnapshot`, `TestDDLOfATransactionThatOverlapsTheSnapshotStopsCapture` |
| K1880 | An unlogged or foreign partition was in no heartbeat, and its changes in no topic. A mapping's `replica_identity_full` was trusted against the catalog | Both stop capture | `TestOnlyAnEmptyPartitionCanJoinOrLeaveATable`, `TestDeleteWithOnlyItsKeyIsNotTrustedForTheDeclaredIdentity` |
| K1722 | Attaching, detaching or dropping an empty partition stopped capture | The heartbeat has each table's emptiness | `TestOnlyAnEmptyPartitionCanJoinOrLeaveATable` |
| K1834 | `GRANT USAGE ON TYPE` of a table looked like an undone rename | The heartbeat reads the array type, which has no privileges | As K1833 |
| K1785 | About 185 tables filled the checkpoint | It has the offset of the last catalog instead of its contents | `TestCheckpointOfManyTablesFitsItsLimit`, `TestRecords/catalog_after_restart` |

`TestRandomChangesAndFaults` has a step for a rewrite after a snapshot, an empty partition, grants, a used and renamed label, swapped names, a renamed schema and an unlogged table.

**What remains of K1784** leaves no trace. `TestUndoneDDLWithoutATraceStopsCapture` is expected to fail.
**Of K1722,** a drop of an empty partition still stops capture if the table gets a row in the same interval, and so does `VACUUM FULL` of a partition with rows, whose catalog rows equal those after a `TRUNCATE` and a `VACUUM FULL`.

**Replaced tests.** The case of K1810 that detaches and attaches a partition now inserts a row in between, since an empty one is harmless. `TestTransactionThatFillsAndAttachesAPartitionStopsCapture` tested the END's names; that
transaction now stops at the catalog, under any publication. `TestDeleteOfDefaultsIsAppliedIfTheCatalogShowsTheFullIdentity` and the checkpoint's fixture build the new state.
