# K282: a read that waited for its generation blames a healthy shard

- **Found by** an independent tester (a model).
- **How it showed.** A paused graph host blocked publication and resumed just before the deadline of session reads of features. 5 to 16 of 400 got `STORE_UNAVAILABLE` for the feature store.
- **Cause.** At the deadline, a shard that had merely not answered yet was spared only if the gateway was saturated.
- **Fix.** A read that waited for more than half of its timeout gets the reason of that wait, with the latest blocker since its arrival. A shard that has failed, is silent, or answers only probes is still named. So is one that had half of the timeout.
- **Tests.** `TestReadThatStartsLateNamesTheCauseOfItsWait`; `TestReadThatStartsLateNamesASilentShard` checks that the fix hides no fault.
- **Several stores.** Only the store of the oldest unanswered query is checked for a shard that answers only probes. If that store is healthy, the wait alone has made the read fail, so its reason is true. With more time, the blocked shard is named: `TestReadThatStartsLateNamesABlockedShardOfItsSecondStore`.
- **Cost.** 16 bytes for each read. Such a `GENERATION_NOT_PUBLISHED` has an `available_generation` that is not below the requested one.
