# K463: an outbox set that fails during a delivery is reported with a healthy shard (open)

- **Found by** a run of the reproduction `outbox_set_outage_blames_healthy_store` on `0ddb8bd`, beside other work. It failed once, and passed in 4 further runs.
- **How it shows.** The error was "document store shard 0: ... document-0-0 waits for outbox set 1". The text names the set, but `store` is set.
- **Cause** (from the code). The set was killed when only some shards had its last generation. `findAwaitedOutboxSet` requires that every shard lacks it. `96146e8` has the same rule.
- **No fix was tried.** Without that condition, one host that is cut from a set could be hidden whenever the others wait for an ordinary delivery from it.
- **Test.** None is expected to fail. The second half of `TestBlockerNamesAnOutboxSetOnlyIfEveryShardWaitsForIt` shows the rule.
