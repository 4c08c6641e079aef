# K187: an outbox set without its disks acknowledges appends

**Found by** an independent tester (a model): all nodes of set 1 started without their mounts. A partition that had had no append acknowledged events, which were missing once the disks were back, and publication stopped.

**Cause.** Three empty members count as a new group, and a new term compared only its own partition with the head.

**Fix.** A partition without data also compares the other partitions of its set, and answers `HISTORY_MISMATCH` if one is short.

**Test.** `TestEmptySetAcknowledgesNothingInAnUnusedPartition`.

**Cost.** An unused partition may wait for the other partitions on its leader to catch up. `genpin status` shows no `disk problem` for such a set. A set that has never had an append cannot be told from a new one. A partition with data on old disks is still compared only with its own part of the head.
