# K1058: Kafka capture left an item's previous value readable

## A bad record that names no item

It got a mark under a generated id, which fails no read. Now it stops capture, so the stream lags, until the operator passes `--skip-bad-records` with its offset. The flag
covers no later record, so it can stay in a unit file. `on_invalid: omit` had kept the previous value even with a usable key, and now deletes the items.

A delete of Debezium with only the row's key is such a record if an id has another column. It looks the same as the delete of a row of nulls under `REPLICA IDENTITY FULL`, so
the mapping can state `replica_identity_full`. Remembering that an earlier record had a whole row was rejected: the setting can change.

## An expired tombstone

Compaction leaves the same gap for a replaced record as for an expired tombstone (Kafka's `Cleaner.shouldRetainRecord`), but keeps a tombstone for `delete.retention.ms` after the pass that removes its predecessors.

| At a gap | Verdict |
|---|---|
| Always stop | No first read of a compacted topic could finish, and a short outage would often need an operator. |
| Read the topic again, and delete what it lacks | Needs to own the items, and one transaction of the topic's size after each short outage. Built as the remedy: a new stream with `--replace-existing-items`. |
| **Stop unless capture has caught up within half of the lowest retention that it has seen** | Chosen. The checkpoint has both, so raising the setting afterwards hides nothing. It needs `DescribeConfigs`. |

Nothing shows a retention that was lowered and raised again while capture did not look. A gap also discards the pending markers, since the replacing record can lie beyond their barriers.

A replaced record matters too if it is Debezium's and an id uses a column outside the key, because only its `before` deletes the previous item. Any gap in such a compacted topic stops capture.

## A key that moves to another partition

Holding a new partition until the older ones had caught up was a guess: a larger modulus also moves keys between old partitions.

| Option | Verdict |
|---|---|
| Compare each record's partition with its key's hash | Java, librdkafka and Sarama have different default partitioners. |
| Order by timestamps | They are the producers', and may be event times. It would answer wrongly in silence. |
| Stop when the number of partitions changes | Producers switch up to five minutes later, and a topic may have grown before the first read. |
| Make a backlog one transaction, so that a restart keeps no half | An hour at the target's rate has 650 million events. |
| **Mark an item with records in two partitions that no listing separates** | Chosen. The item's next record after the catch-up clears the mark. |

The listing of several brokers is not atomic, so each barrier lists twice. The cost is 19 to 24 bytes for each item of a backlog, and a restart within a backlog reads it again from its start.
A key that moved to a new partition during an outage, which the hold usually got right, is now marked.

## A null for an unchanged TOAST value

An update of the primary key is a delete and a create, and only the header `__debezium.oldkey` shows it. Without `REPLICA IDENTITY FULL`, and with `event.converting.failure.handling.mode=warn`, the
create had null for an unchanged `real[]`. Such a null now marks its item unless the mapping has `replica_identity_full`. The rule covers every array and struct, since few have a placeholder, and every column of JSON without a schema.

## Cost

`BenchmarkCapture` with 500,000 records, alternately with `d64f3d93`, at a load average above 100, so only CPU is comparable. In µs for each event: JSON 20.5, 19.9, 21.3 before and 22.5, 22.5, 23.5 after;
Debezium 29.1, 30.0, 31.4 before and 30.0, 30.2, 29.3 after. The hashing then moved from the main goroutine to the converters.

## Tests

`TestMissingRecords` has Apache Kafka's log cleaner and the real connector. `TestRecords` has `record_without_key`, `new_partition`, `move_across_restart` and `replaced_items`.
`TestMovedKeyHasItsLastValueOrAMarkThroughRestarts` is a seeded model, which fails without the second reading after a restart.
