# K1417, K1500: one full disk ends every snapshot, or keeps one from ending

**Found by** models that tested storage and recorded calls under faults. Two seconds of a full disk on one replica failed every named snapshot (K1417).
If that replica could not commit its floor, no snapshot failed at all, and its sibling stopped publication at its history budget (K1500).

**Cause.** A replica with a full disk had a limit of 0, and only the replica with the highest share of its limit was examined.

**Fix.** Every replica is judged by its own history and floor. The limit is 0 only while every replica of the shard has a full disk.

**Cost.** A replica whose disk is filled by a snapshot's history stays out of sync until the snapshot ends or reaches the ordinary limit. With one replica, a full disk still fails the snapshots.

**Test.** `TestEachReplicaIsJudgedByItsOwnHistoryAndFloor`.

**Still open (K1743).** Only connected replicas count as having room, so a restart beside a full disk fails the snapshots. Counting a sibling by its last report would let a dead one keep the disk full; neither that nor a timeout was tried. `test/knownissues` has the script.
