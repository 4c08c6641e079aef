// Package postgres is the capture source for a PostgreSQL database, which it follows through logical replication.
//
// Invariants:
//   - The source is the server that the application's one endpoint leads to. A marker is reported only if, after its
//     creation, new connections to the endpoint reached the server whose commits are saved.
//   - After each of the stream's transactions, its items are what the mapping gives for one commit of the source.
//     All state is in the checkpoint that is saved with the transaction, and in the replication slot.
//   - The checkpoint has a version of each table's catalog rows. A commit is saved only after a probe that saw the
//     commit has found the same versions, so nothing that the slot leaves out can precede it.
//   - What the slot cannot deliver is copied. A copy is one transaction, together with the slot's changes to the other
//     tables up to the copy's snapshot. An interrupted copy publishes nothing. It is continued, or its cause is found again.
//   - The slot's name has the cluster's history id, so no other cluster uses it.
//   - The slot is confirmed only up to an acknowledged checkpoint, on a server that has the last saved commit. A slot
//     that capture has confirmed beyond the last saved commit, and beyond every position in an abandoned history, means
//     the same history.
//
// # Requirements beyond docs/capture.md
//
//   - A publication that is created beforehand needs publish_via_partition_root if a table is partitioned. A partition can be
//     mapped by itself only if no mapped table is partitioned.
//   - A mapped column cannot be virtual, generated (before version 18), or of a type such as regclass.
//   - A unique index without a predicate or an expression can stand for an id's unique constraint.
//
// # Effects on the source
//
// On an otherwise idle source, capture commits an empty logical message with the prefix "genpin" to flush the WAL. The slot's
// confirmed_flush_lsn can stay one byte behind; write_lsn of pg_stat_replication shows whether capture has caught up. A
// shutdown of the source waits up to 60 s for a capture that is paused or cut off. Capture saves no commit that still waits
// for a synchronous standby. A restored or newly created cluster gets a new slot, and reports the previous one.
//
// # Copies
//
// Besides the cases of docs/capture.md, one table is copied if:
//   - it is replaced, or leaves the publication and returns;
//   - a mapped column is replaced or rewritten, a value of its enum is renamed, or the unique key of an id is replaced;
//   - a mapped column is altered together with a rewrite of its table, or with added or dropped columns on both sides of it;
//   - it is rewritten, also by VACUUM FULL, and the publication does not list it by name, so that it may have been unlogged;
//   - a partition is truncated or rewritten, or is written by the transaction that creates it;
//   - the slot has a row that lacks a needed value.
//
// All tables are copied if the slot is invalidated or moved or cannot send a change, or if the source was upgraded or is
// another database. Capture also lags while a transaction has a partitioned table locked exclusively, and after a new enum
// value until the transactions that are writing to its table have ended.
//
// A copy waits for the source's running transactions. It releases its locks and its snapshot, and tries again, at a deadlock,
// after it has waited 1 s for genpin while another session needs them, and after three call timeouts in any case. If
// capture's host is lost, the source releases them after 2 minutes. A copy whose locks exceed max_locks_per_transaction is
// refused.
//
// An interrupted copy starts over if capture was away for 10 minutes, if a mapped table's definition has changed, or if
// PostgreSQL has restarted or failed over. A table with an untrusted owner is read with COPY: each table or partition on one
// connection, from its start after an interruption, and without mapped generated columns. A copy lists the whole store, needs
// about 60 bytes of memory for each item that it replaces, and writes only the items that differ.
package postgres
