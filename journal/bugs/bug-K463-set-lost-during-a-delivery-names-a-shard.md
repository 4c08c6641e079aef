# K463: an outbox set that fails during a delivery is reported with a healthy shard

- **Found by** a run of the reproduction `outbox_set_outage_blames_healthy_store` on `0ddb8bd`, beside other work. It failed once, and passed in 4 further runs.
- **How it shows.** The error was "document store shard 0: ... document-0-0 waits for outbox set 1". The text names the set, but `store` is set.
- **Cause** (from the code). The set was killed when only some shards had its last generation. `findAwaitedOutboxSet` requires that every shard lacks it. `96146e8` has the same rule.
- **Not the fix.** Without that condition, one host that is cut from a set could be hidden whenever the others wait for an ordinary delivery from it.
- **Fix.** The reports cannot tell the two cases apart, but set 0 already watches the other sets. `SyncHead` names those without a serving node, and the blocker then names the set that the slowest shard waits for.
  For the 2 s that this detection takes, the blocker can still name the shard, with the set in its text.
- **Test.** `TestBlockerNamesAnOutboxSetIfEveryShardWaitsForItOrItIsDown`.
