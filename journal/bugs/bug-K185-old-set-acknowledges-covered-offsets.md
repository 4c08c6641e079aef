# K185: an outbox set with old disks acknowledges events that no generation holds

**Found by** an independent tester (a model): two sets started with old disks, and appends waited. After set 0 had its right disks back, set 1 acknowledged appends at offsets that published cuts covered.

**Cause.** The [head check](bug-K35-appends-on-shortened-history.md) held back only cuts, so the old partition grew. A new term compared only byte counts with the head.

**Fix.** No partition begins a term while the head check is pending.
Outside set 0 a new term also requires that the log has exactly the head's byte count at the head's offset, and the partition reports no progress before that. So a longer log of other disks does not pass.
[The whole set is checked](bug-K187-empty-set-acknowledges-appends.md) in each Raft epoch.

**Test.** `TestOldPartitionAcknowledgesNoCoveredOffset`, `TestLongerLogOfOtherDisksIsRefused`.

**Cost.** A new term reads one entry.

**Copies that agree in offset and byte count.** Two copies of a set's disks that had both been continued passed for each other if they agreed in both, which a review suspected and a test showed.
A cut now also has the Raft term of each partition's last entry outside set 0, and a term identifies the log (`TestLogOfOtherDisksWithTheSamePositionIsRefused`).
That adds about 4 bytes for each partition to the cuts of a cluster with several sets. Older binaries ignore and drop the field, and a position without a term is compared as before.

**Epoch 0 has no marker.** That is no gap of this release: `selectTerm` stays in epoch 0 only while a member runs the first release, which cannot take part in the check.
The other members still compare each partition at the start of its term, and the whole set every second.
