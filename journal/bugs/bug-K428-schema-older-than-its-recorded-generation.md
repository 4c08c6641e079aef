# K428: a fetched schema can be older than the generation that it is recorded to cover

- **Found by** an independent tester (a model), as a lead. A unit test confirms the host's part; it was not seen on a cluster.
- **How it would show.** A gateway lacks published groups or columns until it fetches the schema for a later generation.
- **Cause.** A host's durable generation falls when a lagging shard comes near the others, and the host supplies the schema of that shard.
  The gateway reads the durable generation before and after the call, and missed a fall and a rise in between. The host did not compare the request's generation with the shard's.
- **Fix.** The gateway requests the generation that it will record, and a host answers only from a shard that has it.
- **Tests.** `TestSchemaIsThatOfTheDurableGeneration`, `TestSchemaIsRequestedForTheGenerationThatItIsRecordedToCover`.
- **Cost.** No new field. The fix needs both the gateway and the host.
