# K123: a leased read of a newer feature group depends on the gateway

**Found by** an independent tester (a model): the same leased read succeeded on one gateway and was refused on another.

**Cause.** A gateway accepted a group of any cached schema, but before a refusal fetched only a schema that covers the lease's generation.

**Fix.** Before it refuses a name, the gateway fetches a schema that covers the newest published generation. A group that is newer than the lease is then absent on every gateway.

Rejected: refusing it everywhere would need the generation of each group in the schema, and would refuse a read that directly follows `ExtendSchema`.

**Test.** `TestLeasedReadAcceptsNewerGroupWhateverSchemaIsCached` in `internal/gateway`.

**Cost.** A leased read with an unknown name may fetch the schema once more.
