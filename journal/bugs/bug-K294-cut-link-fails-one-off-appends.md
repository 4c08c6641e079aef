# K294: one cut link in an outbox set failed a third of a node's appends without a stream

- **Found by** an independent tester (a model), as a regression of [K260](bug-K260-recovering-outbox-node-keeps-leading.md).
- **Causes.** A node that could not follow its peer's partition counted as copying that log, and gave up its own partition. And a node that leads nothing rotated over all partitions, also one whose leader it could not reach.
- **Fix.** A log that is behind impairs the node only while some partition still needs the check of its siblings. One-off appends prefer a partition whose leader the node hears.
  The tester's script then showed no failure and no change of leader in three runs.
- **Test.** `TestOneOffAppendsAvoidAPartitionWithoutAReachableLeader`, for the second cause.
- **Cost.** None.
