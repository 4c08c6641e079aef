# K1057: half of a Debezium snapshot could become visible

- **Symptom:** capture took a snapshot for whole after 3 s without a record of it. A partition that refused writes for longer left its rows out of the published state.
- **A second case, found while fixing it:** a new snapshot was noticed only by its records. If all were delayed, or it had none, the transactions after it were applied to the old state.
- **Fix:** the connector writes its notifications to the transaction topic. Capture waits at a `STARTED`, and publishes once each table has as many distinct records as
  `TABLE_SCAN_COMPLETED` counts. It refuses a connector without them. The quiet period, the watch on in-sync replicas and the check for compaction are deleted.

| Proof | Verdict |
|---|---|
| `last` and `last_in_data_collection` | One partition of each table gets them. |
| Connect's committed offset, from its REST API or from the slot's `confirmed_flush_lsn` in a heartbeat | Proves that the records were acknowledged, but only after `offset.flush.interval.ms` (60 s). It shows neither compaction nor a snapshot that has not been noticed. |
| Exactly-once source transactions | Needs distributed mode and other permissions. |
| Notifications in a topic of their own | That topic can be delayed too, while ENDs pass. |
| **Notifications in the transaction topic** | Chosen. One partition orders them with every END. With Avro, the topic then has two schemas. |

- **Repeated records:** Connect's producer is not idempotent by default, so the count is of distinct values, at 19 to 24 bytes a row while the snapshot is read.
- **What still uses a clock:** a notification has no position. The ENDs around it bound the position of its records. Two snapshots without a commit between them are told apart by
  the connector's timestamps, and records with two positions stop capture. A snapshot over an existing slot still ends by `maxClockSkew`.
- **No snapshot at all** (found by an independent tester, a model): after its slot and offsets were dropped, a connector with `snapshot.mode=no_data` skipped 230 commits, and capture went on as fresh.
  Its notification is the `SKIPPED` of any restart, and a restart need not repeat an END. Only the changes of its first transaction show it, by having no previous commit, so capture stops if one of
  those is in a mapped table. If that transaction is a heartbeat or touches only other tables, capture's topics are the same as after an ordinary restart. Reading the `message` topic would cover only the heartbeat.
- **Cost:** capture starts on a snapshot only after the connector has finished it. A second client reads the transaction topic, because the first one's queue can be full while it waits for a row that compaction has removed.
- **Tests:** `TestMissingRecords/delayed_snapshot` withholds one of the real connector's records and repeats the others. The seeded model now delays any partition of a snapshot
  behind later ENDs, repeats batches and has empty tables; it fails without the count, and without the wait at `STARTED`.
