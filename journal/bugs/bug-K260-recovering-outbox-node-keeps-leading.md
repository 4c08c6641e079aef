# K260: an outbox node that copies one log blocks the idle partitions that it leads

**Found by** an independent tester (a model). A node that was still copying a busy partition won the sequencer's election, and the other partitions followed it.
Those without an append since the set's start failed with `OUTBOX_UNAVAILABLE` until the copy ended, for 19 to 35 s, although both peers were complete.

**Cause.** Such a partition begins its term only after all partitions on its leader have caught up ([K187](bug-K187-empty-set-acknowledges-appends.md), [K237](bug-K237-set-0-acknowledges-on-an-old-partition.md)).
Elections and handovers considered only the log of their own group.

**Fix** (`internal/outbox/set_check.go`). Every node already makes the same comparison once a second. Once that has waited for 1 s, the node is impaired until a comparison completes, in any set.

**Test.** `TestIdlePartitionAcceptsAppendsWhileTheFirstCandidateRecoversAnother` in `internal/outbox`. On real processes with a copy at 1.5 MB/s, the idle partition's outage fell from 26 s to 1.1 s.

**Cost.** A leader that waits for a partition for over 1 s may hand over once more, which fails the forwarded appends in flight with a retryable error. A node that wins an election just after its start is impaired about 2.5 s later.
