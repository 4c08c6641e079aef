# K185: an outbox set with old disks acknowledges events that no generation holds

**Found by** an independent tester (a model): two sets started with old disks, and appends waited. After set 0 had its right disks back, set 1 acknowledged appends at offsets that published cuts covered.

**Cause.** The [head check](bug-K35-appends-on-shortened-history.md) held back only cuts, so the old partition grew. A new term compared only byte counts with the head.

**Fix.** No partition begins a term while the head check is pending.
Outside set 0 a new term also requires that the log has exactly the head's byte count at the head's offset, and the partition reports no progress before that. So a longer log of other disks does not pass.
[The whole set is checked](bug-K187-empty-set-acknowledges-appends.md) in each Raft epoch.

**Test.** `TestOldPartitionAcknowledgesNoCoveredOffset`, `TestLongerLogOfOtherDisksIsRefused`.

**Cost.** A new term reads one entry.

**Limit.** Two copies of a set's disks that have both been continued are told apart by offset and byte count, not by Raft term, so copies that agree in both pass.
Both can be continued only if the cuts showed nothing missing on the older one: it had every acknowledged event, or set 0 was rolled back too and [no witness had more](bug-K74-coordinators-publish-backwards.md).
