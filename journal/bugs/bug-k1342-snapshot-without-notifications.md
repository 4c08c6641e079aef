# K1342, K1338: a connector with the settings of `d64f3d93`

A tester (a model) found that a snapshot whose rows were delayed was served as an empty, fresh table. [The first fix](bug-k1343-brokers-offsets-and-clocks.md) took the row counts from the connector's notifications, and refused
a new stream without them. The unchanged script still failed. Capture had applied nothing, but it removed its empty stream when it exited, and no stream was left to lag.

**Fixes.**

| Without notifications | Before | Now |
|---|---|---|
| A stop at the first snapshot | The stream was removed | It stays, and reads of its data fail |
| A new snapshot | Refused | Published if its records prove it. Otherwise capture waits or stops, and names the settings |
| A running stream whose connector takes another snapshot, with delayed rows | Heartbeats kept it fresh until a row arrived | An END waits for its logical message. One without a previous commit stops capture |
| A transaction that the connector numbers again (K1338) | The first run's numbers could hide a delayed change | Only the records that were sent after the repeated BEGIN count |

The last two were found by reading.

**What proves a snapshot.** Each table's topic has one partition without a gap, and has shown the row that Debezium marks as the table's last, or a later change. That is not enough: the connector may have failed and
taken a second snapshot, whose rows are delayed, and it then sends only the later commits. So the first END must also rule that out. Either it committed during the reads, or it is the heartbeat whose transaction id follows the snapshot's.

| Other option | Verdict |
|---|---|
| A quiet period, as in `d64f3d93` | K1057 |
| The producer's id | Kafka Connect's producers are not idempotent by default, so they have none |
| Any first END with an id up to the snapshot's plus 1 | That transaction can stay open until after the second snapshot |

**Not provable:** an empty table, the first table if it has one row and no change (Debezium marks that row `first`), and a topic with several partitions.

**Cost.** 8 bytes for each queued record. Without notifications and the new heartbeat, capture must be allowed to read the topic of logical messages.

**Tests:** `TestUnannouncedSnapshotIsPublishedOnlyIfItsRecordsProveIt`, `TestHeartbeatWithoutACatalogShowsASnapshotWhoseRecordsAreDelayed`, `TestRepeatedBeginSeparatesTheNumberingsWithoutANotification` and `TestRecords/unproven_snapshot`.
In `TestConnectorWithoutNotificationsIsRefused`, two cases now expect a wait instead of a stop, because the rows may still arrive. Neither publishes anything.

**With the real connector and the released settings,** the script of K1342 passes unchanged. Those of K1339 and K1410 wait, since their first table has one row, and pass with two. That of K1338 waits at its unmapped table, and passes
once that is mapped and has a row. That of K1409 stops, because nothing shows the replica identity. With one and four snapshot threads, the marked row was the last of each table of 20,000 rows.
