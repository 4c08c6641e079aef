// Package kafka is the capture source for Kafka topics, whose records are plain or have Debezium's envelope.
//
// # Structure
//
// An attempt runs these goroutines. The fetcher passes the records of each partition, in chunks, to converters, which
// turn them into changes in parallel. The watcher lists the topics' end offsets again and again; each result is a
// barrier. The main goroutine queues the changes by partition, asks a sequencer what to apply next, and appends that to
// the stream. With transactions, a scanner reads ahead in the transaction topic for new snapshots. Sequencers are pure
// state machines. Capture is in no consumer group, and commits no offset to Kafka.
//
// # Invariants
//
//   - Each transaction of the stream ends at the end of a unit, and its checkpoint has the offsets after that unit. A
//     unit is some records of one partition, a transaction of Debezium's source, or a snapshot of that source with the
//     transactions that it overlaps. A new stream that replaces the existing items reads the topics as one unit.
//   - A partition is never continued at another offset than the saved one, nor in another topic with the same name.
//   - A marker is reported once everything that the source had at its creation is submitted. Without transaction
//     metadata, that is everything below a barrier that was listed after the creation.
//
// # Independent records
//
// Kafka orders two records of different partitions only if a listing lies between them. Once the records below a
// barrier are consumed, those below its earlier offsets are settled: they are older than every unread one. An item that
// is written while another partition has an unsettled write of it is marked. The checkpoint has the settled offsets, and
// an attempt reads the records from there again before it applies any, so a restart changes nothing.
//
// A barrier proves a marker only if each leader has reached Kafka's controller since the marker's creation. A leader that is
// newer than a partition's last applied record must also show that it has that record.
//
// A missing offset may have been a tombstone. A tombstoneGuard decides whether that can have expired unread.
//
// # Debezium's transactions
//
// The connector writes each table to its own topic, and BEGIN and END records to a topic with one partition. After a
// restart it repeats everything since its last saved offset. So each partition has the source's changes in order of
// their first occurrences, but the partitions advance independently, and any suffix may be repeated.
//
// An END has the position of its commit, and the number of changes to each table. A change has its transaction's id,
// its number among that transaction's changes to the table, and the position of the previous commit. An END at or below
// the applied position is a repetition, and so is a change whose previous commit is below it. For a new END, the
// sequencer takes each table's changes by their numbers from whichever partition has the next one at its head. It
// drops a change as a repetition only if its position is not above those that were applied.
//
// A connector that starts again within a transaction may number the rest from 1, and then count only that rest. It
// repeats the BEGIN first. The changes of an interrupted transaction are therefore taken in any order, and each item
// keeps the one with the highest position. What earlier runs wrote is below a barrier after the END, and the END's count
// proves the rest. That rest can be behind an earlier run's later transactions, which then join the unit.
//
// The connector can save its offset between a commit and its END, which is then never written. All changes of that
// transaction precede the next BEGIN in time, so the sequencer takes those below a barrier into the next END's unit.
//
// The connector also writes its notifications to the transaction topic, so no END can pass the start of a snapshot.
// They give the snapshot's manifest: the number of rows of each table, and the times between which they were read. Its
// records are those with such a time, and with a position between the ENDs before and after it. The snapshot is whole
// once each table has shown that many distinct records. It replaces everything before it, including a snapshot that was
// interrupted, so the sequencer skips to the newest manifest. With an existing slot, the connector reads each table at
// its own time, and then sends the transactions since the snapshot's start. So the unit ends only at a commit that
// follows the last of those reads. Without notifications, the records themselves prove some snapshots (unannounced.go).
//
// Debezium writes nothing for DDL. Each heartbeat therefore emits the catalog of tables as a logical message, and an END is
// applied only once a catalog that was read after its commit shows the mapped tables unchanged. The message also has the
// slot's position, which shows whether the connector has resumed where it stopped. Where two catalogs fit both harmless and
// harmful DDL, the records of their interval decide (recordChecks). The checkpoint has only the last catalog's offset, from which an
// attempt reads it again.
//
// An END proves a marker if it was written after the marker's barrier, and committed after the marker's creation. The
// first condition needs no clock, and notices a connector that has stopped. The second notices one that is behind.
package kafka
