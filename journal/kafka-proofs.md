# What Debezium's records prove

## Problem

Testers lost updates and served stale tables with the documented settings (K1338, K1339, K1346). Capture took a counter for a change's identity, and silence for the absence of DDL.

## An interrupted transaction

After a restart, Debezium repeats a transaction, continues its numbers, or numbers the rest from 1 and counts only that. Each partition has a prefix of what each run wrote.

| Option | Verdict |
|---|---|
| Stop when a BEGIN is repeated | Each crash would need a new snapshot, although Kafka has every change. |
| Merge the partitions by position | An empty partition may still get an earlier change, and no count says so. |
| Accept once the numbers 1 to n were seen | The first run's numbers hide a delayed change of the second. 42 of 200 seeds of the model fail. |
| Wait for the last run's numbers | Hangs: they can be behind the first run's later transactions. |
| A position for each item, in every transaction | Memory grows with each large transaction. |
| **That only after a restart; count the last run's numbers, and let later transactions join the unit meanwhile** | Chosen. |

A record belongs to the last run if the connector made it after its start notification. Both times are from one process.

One case stops instead of continuing: the first run wrote its END but lost a change, and the second renumbers. The positions then disagree with the numbers.

## DDL

| Option | Verdict |
|---|---|
| Stop at each unmapped table in an END | Stops at every unrelated table, and misses `DROP TABLE`. |
| Trust the tables that the snapshot had | A wrong guess: the snapshot also lists each partition. |
| An event trigger that emits a message | Exact and immediate, but needs a superuser, and its absence leaves no trace. |
| `pg_publication_tables` in the heartbeat | Not tried: it opens each table, so a long `ALTER TABLE` would block the connector. |
| Every column in the heartbeat | 1,000 tables would approach Kafka's limit of 1 MB for a record. |
| **One line of `pg_class` for each table in the heartbeat** | Chosen. The checkpoint first kept sums over each mapped table, and [now the record's offset](kafka-catalogs.md). |

A heartbeat reads the catalog before it commits, so it vouches only for the commits up to the previous heartbeat.

The list is not required, so that a connector with the earlier heartbeat keeps working while it changes only mapped tables. Capture then warns, and does not notice a dropped table.

## Cost

`BenchmarkCapture` with 600,000 records, alternately before and after, with 4 threads on a machine whose load was above 100:

| Records | CPU before, µs/event | After | Events/s before | After |
|---|---|---|---|---|
| JSON | 18.9; 17.5; 16.4 | 20.9; 20.5; 21.9 | 167,000; 120,000; 111,000 | 115,000; 125,000; 108,000 |
| Debezium | 26.3; 25.8; 26.2 | 26.9; 26.5; 28.7 | 97,000; 76,000; 88,000 | 88,000; 63,000; 78,000 |

Plain records cost a fifth more, for the comparison with their keys, and Debezium's 5%. The rates say little at that load. Scaled by CPU time, the rates of an
[idle machine](kafka-capture.md#throughput) would be 285,000 and 265,000 events/s. The benchmark has no catalogs. A commit becomes visible after two heartbeats instead of at once.
