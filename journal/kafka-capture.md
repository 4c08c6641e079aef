# Capture from Kafka and Debezium

## Problem

Usage features came from Kafka through a handwritten bridge of 10,500 events/s, without offsets in the stream, and without
a lag. Debezium's topics need more: a transaction is spread over topics, delivered at least once, and must become visible whole.
The facts below are from Debezium 3.7.1's source (`TransactionMonitor`, `PostgresTransactionMonitor`, `WalPositionLocator`,
`PostgresStreamingChangeEventSource`, `RelationalSnapshotChangeEventSource`), and the test runs that version.

## Assembling transactions

| Option | Verdict |
|---|---|
| Buffer records by transaction id until the count is complete | Memory grows with the largest transaction. A repeated record completes the count too early, unless every record is remembered. |
| Drop records whose `lsn` is not above the last | Loses data: change positions are not ordered across transactions. |
| Apply repetitions too, since puts are idempotent | Wrong with two partitions: `a b c` and the repeated `b` are applied when the other partition completes the count. |
| **Leave records in Kafka, and take each table's next `data_collection_order` from the heads of its partitions** | Chosen. Any size streams into a staged transaction, and the order within a table holds across partitions, which a unique key that moves between rows needs. |

A repeated change is recognized by `source.sequence[0]`, the previous commit, against the position in the last applied END.
Other connectors have no such pair, so they need `independent_records`.

The connector sends a heartbeat with the commit's offset *before* the END. If that offset is saved and the END is not, the END
never comes. The sequencer takes such a transaction's records below a barrier into the next unit.

A seeded model (crashes at any prefix of each partition, lost ENDs, interrupted snapshots, restarts of capture) found three
mistakes of the first version in 11 of 2,000 seeds, none of which the run with the real connector had shown:
- The first transaction after a *second* snapshot has no previous commit, so it looked repeated. It was dropped, and an earlier
  transaction then saved the offset behind it. Only its commit time tells it apart.
- A stop was reported before the barrier that would have shown the newer snapshot.
- The list of unended transactions was not in a snapshot's checkpoint (found while fixing the first).

## Snapshots

A connector that is killed before its first offset flush, by default for 60 s, takes a second snapshot, and no record tells of
the rows deleted in between. So a snapshot must replace everything, with the sweeper of PostgreSQL's copies. The sequencer skips
to the newest snapshot that it sees. That also ends every stop: the operator resets the connector's offsets.

Debezium marks a table's last record, but not that of each partition, and a first table with one row gets only `first`.

| How a snapshot ends | Verdict |
|---|---|
| At `last` | It may be in an unmapped topic, and says nothing about other partitions. |
| At the first END and a barrier after it | The producer sends one batch of each partition in a request, so an END passes up to 32 MB of a snapshot's backlog. |
| Row counts from Debezium's notifications | Exact only with a set of all keys, because retries repeat records; another topic and setting. Not built. |
| **Each table's last record, then 3 s without records, then another record in the transaction topic** | Chosen. A partition's leader would have to accept listings but not writes for that long. A late record is logged and applied. |

An independent test, by a model that had not written the code, found three ways to a snapshot that is no commit:

- **With an existing slot, Debezium's snapshot is not consistent** (`PostgresSnapshotChangeEventSource.connectionCreated` sets no
  isolation level). Two rows that every transaction increments together arrived as 0 and 564. That happens after a reset of the
  offsets, and after a kill during the first snapshot; the test in CI drops the slot, so it never saw one. The connector then sends
  every transaction since the snapshot's start, so the state is exact from the first commit after the last read. The unit now ends
  there, by the records' `ts_ms` and a margin of 3 s. Ending it at the transaction topic's current end needs no clock, but would
  stage a backlog of any size, and is wrong while the connector is behind. No record says whether the slot was new.
- The quiet period was the time between two barriers, so an outage of a broker filled it, just when the connector had records to
  retry. Now a barrier adds at most 0.5 s, and the period begins again after a failed listing, and while a partition's in-sync
  replicas are no majority (reading `min.insync.replicas` would need another permission). A topic with one partition is not exact
  either, as was first claimed: a table without any record counts as empty.
- Compaction keeps a partition's start offset at 0, so a snapshot was published without each row that was changed later. A missing
  offset before a data record now stops it. Aborted records are missing too, but a marker follows them.

The same test sent 31 values through the connector in five `time.precision.mode`s. A timestamp in the last second of 9999 was
marked, `infinity` was marked or became the year 2262, and an interval was a count of microseconds with months of 30.4 days.
`structured` stays JSON. With `event.converting.failure.handling.mode=warn`, a change of the primary key gives null for an unchanged
`real[]` in TOAST. Marking that would also mark each true NULL with the documented settings, so it was left.

The quiet period was later replaced by row counts ([K1057](bugs/bug-k1057-inferred-end-of-a-snapshot.md)), and that null is now marked
([K1058](bugs/bug-k1058-previous-values-from-kafka.md)).

## Lag

For plain topics, a marker is proven by the high watermarks that were listed after it. The last stable offset would hide an
acknowledged record behind another producer's hanging transaction.

For Debezium, Kafka's end says nothing about a dead connector. Its heartbeat topic does not either: it has the connector's
time, also while that is an hour behind. Only a transaction that went through the WAL does, so `heartbeat.action.query` commits a
logical message, which needs no table. Its END proves a marker by the database's clock. A clock that is ahead could
prove too much, so the END must also have been written after the marker's barrier.

franz-go passes the empty batch that compaction leaves at a partition's end without telling. A partition that stays below its end
for a second is therefore probed with one fetch of our own. A fetch loop of our own would have had to follow leaders and epochs.

## Types without a catalog

Every format becomes JSON as Kafka Connect writes it, with an optional schema, and then PostgreSQL's text, so the one conversion
applies. A binding for each combination of fields and nulls would have meant 2^50 bindings. Instead a table's columns only grow,
each row sets their kinds, and a feature keeps the type that the cluster's schema has.

Records always put all their items, also those that an update leaves unchanged. Otherwise a mark from a TOAST placeholder would
have outlasted `REPLICA IDENTITY FULL`.

## Recovery without flags

`--skip-lost-records` would stay in a unit file, and make every later loss silent. Deleting the stream is one deliberate act, and
needed no new mechanism.

## Throughput

`go test -run '^$' -bench Capture -benchtime 1x ./test/kafka -records 1500000`: a backlog of records with 50 columns, in lz4, in six
partitions of one Apache Kafka 4.3.1 broker, from the start of the process until a read says that all are visible. One outbox
partition, files in memory, on a shared machine of 32 cores with priority over its other load. Debezium's records are
synthetic updates without `before`, ten to a transaction.

| Records | Events/s, each run | Capture's CPU, µs/event | Peak, MiB |
|---|---|---|---|
| JSON | 354,000; 339,000; 343,000 | 18 to 19 | 427 |
| Avro | 365,000; 372,000; 348,000 | 20 to 21 | 470 |
| Debezium's JSON | 284,000; 267,000; 281,000 | 27 to 30 | 534 |
| The same with a schema of 5 kB in each record | 173,000; 170,000 | 30 to 33 | 792 |
| ... with pooled buffers for decompression | 207,000; 213,000; 213,000 | 28 to 31 | 790 |

Only the last row has the pool, and its runs came later, on a less busy machine. The client decompresses each broker's batches in one
goroutine, which is the likely limit there; it was not profiled.

Converting a JSON record first took 30 µs, half of it in proving that a float holds each number. Where the feature may round
fractions and holds every integer of that size, no proof is needed: 12 µs. Reading Avro without the step through JSON was not built,
since that step costs 2 µs.

## Other runs with the real connector

- With offsets saved every 30 ms and batches of 3, nine kills of the connector during transactions of 2,000 rows, five of them with
  capture: 9,465 reads saw 268 commits, each whole. The test in CI saves offsets only at a clean stop instead, so that its verdict
  does not depend on where Debezium resumes.
- Without `REPLICA IDENTITY FULL`, an unchanged `vector` or `real[]` arrives as null, and `text`, `jsonb`, `bytea` and `uuid[]` as the
  placeholders of `toast.go`. With `event.converting.failure.handling.mode=fail`, the vector ends the connector's task instead.
