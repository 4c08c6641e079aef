# K276: a replica continues the generations of old disks with those of the right ones

- **Found by** a developer (a model), from reading the code for [K249](bug-K249-backup-of-old-disks.md), and then on processes.
- **How it showed.** All disks were rolled back and ran without the backup mount. Then only the outbox got its right disk back. Reads had 5 of 8 nodes of the right disks and 3 of 3 of the old ones, and `genpin status` showed no problem.
- **Cause.** A subscription compared only the history id and the generation, which both histories share.
- **Fix** (`internal/store/host/inbox.go`). A response covers one sequencer term and names it, and the first of a call names the term of `after_generation`. A replica commits both numbers as `ReplicaState.last_cut`, and compares them.
  If one node of a set contradicts them and none delivers, the shard keeps its data, logs the remedy and reports `restoring` until it restarts. `last_cut` has its own generation, so it stays true where an earlier release or an adapter does not advance it.
- **Tests.** `TestReplicaWithGenerationsOfOldDisksStopsServing`, `TestInboxComparesTerms`, `TestLastCutIsStoredInTheSchemaOfAnEarlierRelease`.
- **Cost.** Four optional fields, about 12 bytes in each commit, and one read of a cut for each call. The PostgreSQL engine adds a column to its `state` table at its first start, which waits for an exclusive lock.
  A missing term is not compared: that of an earlier release, or of an adapter that does not store `last_cut`. The time before the comparison is [K292](bug-K292-replica-serves-before-the-comparison.md).
