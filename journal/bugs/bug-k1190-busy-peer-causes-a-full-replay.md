# K1190: a new replica replayed the whole log because its peer was busy

**Found** on real machines with 150 million customers: each of four document hosts was given nine more shards at once.

**How it showed.** Two replicas began at generation 0, and had applied 18,000 of 80,000 generations after six minutes. Reading the archive took three cores of the outbox, whose logs were not trimmed meanwhile.

**Cause.** A replica sends a shard to two others at a time, and refused the third with `OVERLOADED`. That one tried each source once, found no backup, and fell back to the outbox.

**Fix.** A replica waits for a peer that has the data and is busy, also if there is a backup. It logs why it replays.

**Still open.** A replica that replays, because no peer could be copied at all, still keeps the outbox's logs from being trimmed until it has caught up.

**Test.** `TestEmptyReplicaWaitsForABusyPeer`.
