# K82: healthy shards block publication after an outage is repaired

**Found by** an independent tester (a model): one shard was down until the others had reached `history_budget`. After the repair no write became visible for a whole retention window.

**Cause.** The healthy shards applied ahead of the stalled publication. That history counted towards the budget, and the floor releases it only one window after the repair.

**Fix.** `historyBudget` tracks how much history is unpublished. The budget holds during the stall. Once the backlog is published it is exempt, up to one more budget, until the floor has passed it.

Not applying ahead does not help: leases on the last generation before the stall last a window beyond the repair, so the same history is needed either way. Dropping the versions of generations that are never published helps only for keys that are rewritten. An unbounded exemption would exhaust the memory of all replicas of a shard together after a long outage.

**Still open.** If the backlog and the next window's writes exceed twice the budget, publication catches up by about one budget per window, and pauses in between.
`TestBacklogAboveTwiceTheBudgetDoesNotPauseTheShard` and `test/knownissues/K82_large_backlog_pauses_publication.py` are the expected failures.

**Second attempt: skip the backlog's generations.** In a prototype, a stalled coordinator published nothing between its published generation and the head, and sent that head as `required_generation`.
The memory engine dropped each version that was both written and superseded in that range. It ran on real processes with a budget of 32 MiB and a backlog of 153 MiB, and a lease from before the repair stayed readable.

| Backlog | Memory limit in the range | Result |
|---|---|---|
| 200 rows, each rewritten 160 times | None | Caught up within 3 s, with 58 MiB of history |
| 32,000 rows, each rewritten once | None | 153 MiB of history, and then a pause: a later write was not visible in 20 s |
| 32,000 rows, each rewritten once | Twice the budget | Deadlock, observed for 170 s: the range cannot be completed or published in part, so the floor never rises |

The prototype was discarded, because distinct rows become worse than before. Extending the range in steps that every replica has room for might avoid that, but would help only repeated rewrites.
It needs the range in the coordinators' replicated state, the store protocol, the commit log, three engines and the vector index, and a coordinator that forgot it would publish wrong answers.

**No fix within the memory bound exists for distinct rows.** Let M be the history that a replica may hold.

1. A read at any time t gets the generation published at t, with a lease until t + `lease_ttl`.
2. If a later generation is published before that lease ends, a replica must serve both, and so holds the old value of every row that differs between them.
3. So while reads go on, publication can pass at most M bytes of distinct rewritten rows in each `lease_ttl`, whatever the order of applying, publishing and collecting.

Tracking the leases does not help while there are reads, and splitting the two generations between replicas loses P5 when one fails. A full fix must serve history from a disk, which the memory engine and the vector index cannot do. That was not tried.

**Test.** `TestBacklogOfAPublicationStallDoesNotPauseTheShardAfterIt` in `internal/store`, and the tests of `historyBudget` in `internal/store/host`.

**Cost.** After a stall, a replica can hold twice its budget for one window.
