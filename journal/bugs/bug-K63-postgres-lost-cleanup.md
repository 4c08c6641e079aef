# K63: deleted rows return after a failover of the postgres engine

**Found by** an independent tester (a model): after a failover to a standby that lacked only cleanup transactions, 49 of 50 deleted nodes existed again.

**Cause.** `Collect` remembers in memory up to which floor it has removed garbage. The state check compared history, generation and floor, none of which cleanup changes. The lost garbage was never removed, and surfaced when the tombstone above it was.

**Fix.** The check also compares `history_bytes`, which every removal of a superseded version lowers in the same transaction. A mismatch reloads, which resets the cursors. A lost removal of only tombstones is not noticed; they hide nothing, and go at the next load. Storing the cursors in the state row would have needed a migration.

**Test.** `TestLostCollectionIsRepeated` in `internal/store/postgres`.

**Cost.** One more column in an existing query.
