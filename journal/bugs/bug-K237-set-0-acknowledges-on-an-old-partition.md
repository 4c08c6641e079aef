# K237: outbox set 0 acknowledges appends although one of its partitions is old

**Found by** an independent tester (a model). A follower with a full disk had every cut but not the last events. The other two members restarted on old disks, copied its cuts, and passed the head check.
Another partition acknowledged appends for up to 1 s. The right disks then lacked those, and the restore lost them.

**Cause.** The [check of a whole set](bug-K187-empty-set-acknowledges-appends.md) left out set 0, on the assumption that its partitions are as old as its sequencer. But each group recovers from its own most complete member.

**Fix.** A partition of set 0 also compares all partitions of its set with the head before a term, until it has a data entry of the Raft epoch. It commits no marker, so a start adds no generation.

**Test.** `TestSetZeroWithAnOldPartitionAcknowledgesNothingInACompleteOne`. In the tester's script nothing is acknowledged on the old disks, and the right ones resume.

**Cost.** A partition's first request after a start of set 0 waits until all partitions on its leader have caught up.
