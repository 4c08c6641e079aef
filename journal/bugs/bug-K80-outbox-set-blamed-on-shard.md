# K80: an unreachable outbox set is blamed on a healthy shard

**Found by** an independent tester (a model): with outbox set 1 down, status and errors said `feature-0-0 is still applying`.

**Cause.** A replica needs every set for a generation, but the coordinator watches only set 0.

**Fix.** A replica that has applied all it can reports the set that has delivered least, if another has delivered more. If every shard is late and waits for the same set, the blocker names that set and no store. Otherwise it names the slowest shard, and the set that its replica waits for.

**Test.** `TestOutageOfAnOutboxSetIsNotBlamedOnAShard` in `test/streams`, and `TestBlockerNamesAnOutboxSetOnlyIfEveryShardWaitsForIt` in `internal/coordinator`.

**Cost.** One new field in a replica's report.
