# K1990 to K1992: DDL during a snapshot that the first catalog did not stop

A tester (a model) found them with the real connector.

**K1990.** `ALTER COLUMN ... TYPE` committed before the snapshot read the table, which it then read as empty. Capture published that, or deleted every item. The snapshot's transaction id comes from its records, so without any nothing was checked.
The slot's `catalog_xmin` now bounds the ids in that case. Beside an inactive slot there is no such bound (K1925). A new stream that stops at its snapshot now stays, as in K1342.
The test is `TestRewriteThatEmptiesTheWholeSnapshotStopsCapture`.

**K1991 and K1992 are open.** Transactions that change only mapped tables are applied before the first catalog. They replace the snapshot's columns, which hides a new default (K1991), and can publish an emptied table until that catalog stops capture (K1992).
A snapshot should wait for the first heartbeat. That was not attempted, because a connector with the earlier heartbeat must keep working and the change could not be tested in time. `TestSnapshotWaitsForTheFirstCatalog` is expected to fail.
