# K218: the queue of large rounds hid a failed store

**Found by** a review of the fix of K112, and shown in the loop's simulation. With a graph shard that answers only probes, 300 of 300 wide walks got `OVERLOADED`. So did reads of a paused feature store whose walk was queued.

**Cause.** A read that expired with a queued round got `OVERLOADED` whatever else it waited for, and any queued round made all timeouts of the gateway count as overload. Separately, at a deadline
the first unanswered query in the order of the hosts decided the error, so a busy shard could hide a failed one.

**Fix.** A queued round starts without room after half of its read's remaining time, so no read expires in that queue, and the queue no longer counts as saturation. At a deadline, a failed shard precedes a busy one, and an older batch a newer one.

**Test.** `TestLargeRoundsOfABlockedShardAreNotOverloaded`, `TestQueuedRoundDoesNotHideAFailedFeatureStore`, `TestFailedShardPrevailsOverABusyOne`.

**Cost.** Rounds near their deadline can exceed the quota. If fewer reads than there are permits saturate the graph store until their deadline, their error names that store, as it did before the quota.

K246 restricts the start without room to the time in which a graph shard is blocked.
