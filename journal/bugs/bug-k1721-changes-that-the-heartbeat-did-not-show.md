# K1721, K1090, K1350, K1780 to K1782: changes that Debezium's heartbeat did not show

A tester (a model) found K1721 with the real connector. K1090 and K1350 came from reviews. K1780 to K1782 came from going through the manual's list of changes that
"leave no trace", and asking of each whether the heartbeat could read it. All gave outdated items to fresh reads, or would have. Each now stops capture until a new snapshot.

| Id | Change | What the heartbeat now has |
|---|---|---|
| K1721 | `ALTER TYPE ... RENAME VALUE` | Each enum's labels with their ids, and the columns' types. The checkpoint has a digest of the labels up to the highest id, so `ADD VALUE` passes, also beside a rename of an unmapped enum |
| K1090 | `pg_replication_slot_advance` while the connector is stopped | The slot's `confirmed_flush_lsn`. The connector confirms only commits that it has written, so a position between the two commits around a restart is another's |
| K1780 | A new column gets a mapped column's name, as in add, fill, drop and rename | 24 bits of a hash of each column's name |
| K1781 | A mapped table leaves the publication, gets a row filter, or is a partition that is published under its root | The id of the table's row in the publication |
| K1782 | A table is created, filled and attached between two heartbeats | Whether one transaction wrote its system columns and its row of `pg_inherits`. If so, that transaction's END must not name it |

## Options for the slot

- **`offset.mismatch.strategy=trust_offset`** was a wrong guess. Debezium's log says that it fails when the slot is ahead, but by its source it acts only when the slot is behind. This was read, not run.
- **Every position of the slot must be an END's.** That would stop for each commit without an END: one that a restart has lost, or a message outside a transaction.
- **Only the first transaction of a run, from the previous commit in its changes.** Chosen. A slot can be advanced only while no connector has it.

## What leaves no trace

The fourth and fifth of these were [fixed later](bug-k1783-ddl-that-only-records-show.md). `open_bugs_test.go` has a test of the first, which is expected to fail.

- **A clock that is ahead (K1350).** Let the database's clock be ahead by L, and the connector be behind by D ≥ L. A commit at time T then has the time T + L, and reaches Kafka at T + D.
  So does a commit at T + L by a right clock, with a delay of D − L. The records are the same, and only in the second case is the staleness right. Capture subtracts the largest lead that it has seen, so the error is at most
  the smaller of L and the connector's lowest delay. The slot's position is the one signal that returns from Kafka to the database, but only each `offset.flush.interval.ms`, 60 s by default. The fault model requires synchronized clocks.
- **A start without offsets and without a snapshot,** whose first transaction changes only unmapped tables. Its BEGIN and END have no previous commit, so they equal those of a restart. The documented `snapshot.mode` excludes it.
- **An advanced slot,** if the first transaction has no mapped change, and a commit without an END may precede it. The slot may then be at that commit.
- **What is made and changed between two heartbeats,** or before the first one after a snapshot: a label or column that is added, used and renamed has no earlier state in any record.
- **A partition that is created, filled and attached in one transaction,** and that the publication or the connector leaves out, has the same catalog rows as an empty one. Partition managers attach empty ones so, and a stop would hit them each time.
- **Without the heartbeat, or with `independent_records`,** Kafka has no record of any DDL.

## Cost

With tables of 15 columns and one enum of 5 labels for 10 tables, on PostgreSQL 18, the best of 10 runs:

| Tables | Bytes before | After | Query before | After |
|---|---|---|---|---|
| 50 | 2,873 | 8,646 | 1.4 ms | 3.2 ms |
| 1,000 | 57,923 | 172,091 | 16 ms | 39 ms |

Base64 adds a third, so Kafka's limit of 1 MB is reached near 4,000 tables instead of 13,000. The query still ran while another session held a table's exclusive lock. It needs PostgreSQL 15.
K1782 widens K1722: an empty table that is attached by a later transaction now always stops capture, and before only if a heartbeat lay between the two.

**Tests:** `TestDocumentedHeartbeatShowsTheDDLThatChangesItems` runs the manual's query in PostgreSQL. `TestRandomChangesAndFaults` renames a label, advances the slot and replaces a column under the real connector.
`slot_test.go` and `catalog_columns_test.go` have the cases of the state machine.

Seeds 2001 to 2050 of `TestRandomChangesAndFaults` passed, with 600 steps and 141,070 compared reads. Each of the 138 steps that must stop capture did, and the 351 cuts and 38 restarts of the connector gave no false
stop for the slot. One stop was K1610's, after a resumed transaction. The reproduction of K1721 was adapted to take its query from the manual, because it had an earlier one. Its read is now refused.
