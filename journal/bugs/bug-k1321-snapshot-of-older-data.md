# K1321: an export and the reverse edges are built from older data after a database failover

**Found by** a model that tested the engines. The database of an idle `postgres` replica failed over to a standby without the last transaction. An export then had 2 of 101 nodes, and reverse edges named a former owner for good.

**Cause.** Callers compared their lower bound with the generation that the host remembers, and nobody compared it with the snapshot's. Listings, sweeps, backups and the scans for erasure had the same mistake.

**Fix.**
- The one function that opens a shard's snapshots refuses one whose generation or floor is below what the shard had committed. That covers every adapter that uses `storekit`.
- The outbox compares the generation and history of each checkpoint with its request, for other adapters and hosts of earlier releases.
- After each snapshot, the `postgres` engine checks the state row, so an idle replica reloads and catches up.
- Its snapshots leave out the deletes below the floor, whose collection a failover may have undone. So a backup's `.erased-N` holds for their keys.

**Cost.** One short transaction for each snapshot.

**Tests.** `TestIdleReplicaSendsNoCheckpointOfOlderData`, `TestCheckpointThatDoesNotAnswerItsRequestIsRefused`, `TestSnapshotLacksADeletedKeyWhoseCollectionWasLost`.
