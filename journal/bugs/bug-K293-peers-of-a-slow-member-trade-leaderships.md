# K293: the healthy peers of a slow outbox member kept exchanging their leaderships

- **Found by** an independent tester (a model), as a regression of [K260](bug-K260-recovering-outbox-node-keeps-leading.md).
- **How it showed.** With 300 ms of delay between one partition's leader and its peers, the other partitions changed their leader 29 to 48 times in 25 s, and some appends failed.
- **Cause.** A node counted as copying a log after one comparison of 1 s. A read barrier at the slow leader takes that long too.
- **Fix** (`internal/outbox/catch_up.go`). The threshold is 1 s only until the first comparison since the node's start has completed, and 5 s afterwards. The tester's script then showed no change of leader in three runs.
- **Test.** `TestShortWaitOfAnUpToDateNodeIsNoCatchUp`.
- **Cost.** A running node that falls far behind yields 4 s later.
