# K321: a large schema stops publication on a host with many shards

**Found by** an independent tester (a model): after an `ExtendSchema` to 1.1 MB, a host with 256 shards never received that generation, and later appends never became visible.

**Cause.** A subscription's response had the `StoreControl`, with the whole schema, in the slice of each shard. A generation is never split, so the response exceeded the message limit of 256 MiB.

**Fix.** A subscriber that sets `accepts_repeats_control` gets the control once for each generation, and its other slices have `repeats_control`. Hosts, including those of `storekit` adapters, set it and fill the control in before a backend sees the slice.
A host now counts each shard's control towards the size of its inbox and of a commit. The link no longer limits how many schema changes one commit takes.

Rejected: refusing such a schema, because a host can get more shards later; and several subscriptions for one host, because each costs a message for every generation.

**Test.** `TestSchemaIsSentOnceToASubscriberOfSeveralShards` in `internal/outbox`; `TestInboxGivesEveryShardTheControl` in `internal/store/host`.

**Cost.** Two optional fields in the subscription, and no change on disk. An earlier outbox or host exchanges one copy for each shard, so a stopped cluster resumes once both are upgraded.
Each shard still stores its own copy, so a change of control writes the schema's size times the host's shards, and needs as much memory.
