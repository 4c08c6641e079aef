# K297: a session read that fails because of a slow store does not name it

- **Found by** an independent tester (a model). The fix of K282 caused it.
- **How it showed.** With a `send_delay` of 40 ms on the graph hosts, session reads with a timeout of 80 ms got `GENERATION_NOT_PUBLISHED` without a `store`.
- **Cause.** One store delayed both the publication and the query. The gateway replaced the shard's error after a wait of half the timeout, and the coordinator names no blocker below a lag of 100 ms.
- **Fix.** The shard's error stays if the mean round trip of its fastest replica is at least half of the wait. That holds for every kind of wait, including that of `max_staleness`.
- **Not chosen.** Keeping the shard's error whenever no blocker is known would bring back K282 for short timeouts.
- **Test.** `TestReadThatStartsLateNamesASlowShard`.
- **Cost.** One pass over a shard's replicas for each query that reaches its deadline. A read that times out before the publication, at a lag below 100 ms, still names no store.
