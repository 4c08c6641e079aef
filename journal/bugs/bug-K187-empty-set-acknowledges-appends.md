# K187: an outbox set without its disks acknowledges appends

**Found by** an independent tester (a model): all nodes of set 1 started without their mounts. A partition that had had no append acknowledged events, which were missing once the disks were back, and publication stopped.

**Cause.** Three empty members count as a new group, and a new term compared only its own partition with the head.

**Fix** (`internal/outbox/set_check.go`). In each Raft epoch, a partition outside set 0 starts only after all partitions of its set were compared with the head. Its leader then commits an
epoch marker, a data entry without events. Later leaders of the epoch see it and skip the siblings, so a failover does not wait for a sibling that is being copied. The marker's cut also tells
a set that has never had an append from an empty one. Every node repeats the comparison each second; a mismatch halts it, and `genpin status` prints each halt as `disk problem`.

**Test.** `TestEmptySetAcknowledgesNothingInAnUnusedPartition`, `TestEmptySetIsRefusedBeforeItsFirstAppend`, `TestOldSetAcknowledgesNothingInACompletePartition`.

**Cost.** Each start of a set other than set 0 adds an entry to each partition, and up to as many generations. Its first append waits until all partitions on its leader have caught up.
A set that loses all disks before its first append now needs a restore too. Old disks that have every entry that a cut covers are accepted: they are as good as the newer ones, which become the old ones.
