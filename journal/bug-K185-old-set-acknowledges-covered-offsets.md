# K185: an outbox set with old disks acknowledges events that no generation holds

**Found by** an independent tester (a model): two sets started with old disks, and appends waited. After set 0 had its right disks back, set 1 acknowledged appends at offsets that published cuts covered.

**Cause.** The [head check](bug-K35-appends-on-shortened-history.md) held back only cuts, so the old partition grew. A new term compared only byte counts with the head.

**Fix.** A partition outside set 0 begins no term while `SyncHead` says that the head check is pending. A new term also compares offsets.

**Test.** `TestOldPartitionAcknowledgesNoCoveredOffset`, with one case for each part.

**Cost.** None in availability, since appends waited for the check anyway. Cuts do not name Raft terms, so a partition that has grown past the right head in both bytes and offsets still passes. That needs a head check that accepted old disks, because no coordinator, replica or archive had more.
