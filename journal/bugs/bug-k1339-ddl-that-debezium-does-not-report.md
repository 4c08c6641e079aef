# K1339, K1346, K1409, K1090 and K1350 (identity, defaults): Kafka's records say nothing about the tables

- **Found by** independent testers (models), with the real connector.
- **Symptoms.** A partitioned table never changed after its snapshot (K1339). A table that was swapped by `DROP` and `RENAME` kept its old rows (K1346). The delete of a row of defaults
  was taken for a missing `REPLICA IDENTITY FULL` (K1409). `USING INDEX` deleted the wrong key, and a new column's default reached no row (K1350).
- **Cause.** Debezium writes nothing for DDL, and capture ignored each unmapped table in an END.
- **Fix.** The documented heartbeat lists the tables, and capture compares each list with the last ([the design](../kafka-proofs.md)). The settings include `publish.via.partition.root=true`.
  Without any list, capture waits at a transaction that changes an unmapped table, and warns once.
- **K1090.** A heartbeat without a previous commit shows a start without offsets. [An advanced slot](bug-k1721-changes-that-the-heartbeat-did-not-show.md) was fixed later, with K1721.
- **K1720,** found by a tester of this fix: `VACUUM FULL` stopped capture, because it also updates the columns that were added with a default. A rewrite that changes only those, and no type, now passes.
- **K1727,** from the same tester: PostgreSQL does not publish the `TRUNCATE` of a partition under its root, so the rows stayed. A partition's new file now stops capture.
  So does its `VACUUM FULL`: `reltuples` would tell them apart, but an `ANALYZE` overwrites it.
- **K1722 is open,** from the same tester: attaching or dropping an empty partition stops capture. The heartbeat would have to lock each partition to read its size, and would then wait for any long `ALTER TABLE`.
  A size would prove little anyway: rows can be added between the last heartbeat and the attachment, and are published only if the publication has that table.
- **Cost.** A commit is visible after two heartbeats, 200 to 400 ms. DDL that changes rows needs a new snapshot.
- **Tests:** `catalog_test.go`, and `TestRandomChangesAndFaults` with the real connector.
- **Adapted reproductions.** Their connector takes its settings from the manual, since it needs notifications and the new heartbeat. A read with `max_staleness` that a stop refuses has the reason
  `STALENESS_EXCEEDED`, which they now accept beside `SOURCE_LAGGING`. The one for K1346 no longer passes on a word in the manual.
