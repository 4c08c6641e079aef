# K1990 to K1992: DDL during a snapshot that the first catalog did not stop

A tester (a model) found them with the real connector.

**K1990.** `ALTER COLUMN ... TYPE` committed before the snapshot read the table, which it then read as empty. Capture published that, or deleted every item. The snapshot's transaction id comes from its records, so without any nothing was checked.
Now each table whose file is not empty is checked. The `catalog_xmin` of a slot that has not passed the snapshot bounds the ids. Without that bound, as beside an inactive slot (K1925), any earlier rewrite stops capture.
A table with an empty file never does. A new stream that stops within a snapshot's unit now stays, as in K1342.

**K1991.** The transactions that overlap a snapshot precede the first heartbeat. Their rows replaced the snapshot's columns, so a column that was added with a default did not look new. The check now uses each table's first row.

**K1992.** The snapshot's unit ended 3 s after the last mapped table was read. If the connector read other tables for longer, an overlapping transaction published the unit before the first catalog.
It now ends 3 s after the snapshot's last notification, and within it a heartbeat's END waits for its message if capture can list that topic. Waiting for a catalog without a limit was rejected, because a connector without that heartbeat would never be published.

**Cost.** No change for a record. A snapshot that has no row stops capture if the slot gives no bound, and a table that was once truncated has new or dead rows at the first heartbeat.
The first version also waited without that topic, and `TestMissingRecords/delayed_snapshot` timed out.

**Still open.**

- If no heartbeat commits within 3 s of the snapshot's end, or its topic is created later than that, the snapshot is published unchecked until one does. `TestSnapshotWaitsForTheFirstCatalog` is expected to fail.
- Without the slot's bound, a snapshot without rows misses a replaced table or an attached partition. It equals one that preceded the snapshot and got its rows afterwards. `TestFirstHeartbeatShowsTheRowsThatAnEmptySnapshotLacks` has both cases.
- By reading: `checkOverlappingEnd` skips the transactions that are applied before the first catalog has arrived.

**Tests:** `TestRewriteThatEmptiesTheWholeSnapshotStopsCapture`, `TestFirstHeartbeatShowsTheRowsThatAnEmptySnapshotLacks`, `TestLaterRowHidesNoColumnThatTheSnapshotLacks`,
`TestSnapshotIsNotPublishedBeforeTheFirstHeartbeat` and `TestRecords/rewrite_during_snapshot`.
