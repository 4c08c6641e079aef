# K82: healthy shards block publication after an outage is repaired

**Found by** an independent tester (a model): one shard was down until the others had reached `history_budget`. After the repair no write became visible for a whole retention window.

**Cause.** The healthy shards applied ahead of the stalled publication. That history counted towards the budget, and the floor releases it only one window after the repair.

**Fix.** `historyBudget` tracks how much history is unpublished. The budget holds during the stall. Once the backlog is published it is exempt, up to one more budget, until the floor has passed it.

Not applying ahead does not help: leases on the last generation before the stall last a window beyond the repair, so the same history is needed either way. Dropping the versions of generations that are never published helps only for keys that are rewritten. An unbounded exemption would exhaust the memory of all replicas of a shard together after a long outage.

**Still open.** If the backlog and the next window's writes exceed twice the budget, publication catches up by about one budget per window, and pauses in between. No bounded memory avoids that: a lease on the last generation before the stall lasts a window beyond the repair,
so a replica that has reached the head holds both versions of every row that the backlog rewrote. It would have to break P5 or move history to a disk.
`TestBacklogAboveTwiceTheBudgetDoesNotPauseTheShard` is the expected failure.

**Test.** `TestBacklogOfAPublicationStallDoesNotPauseTheShardAfterIt` in `internal/store`, and the tests of `historyBudget` in `internal/store/host`.

**Cost.** After a stall, a replica can hold twice its budget for one window.
