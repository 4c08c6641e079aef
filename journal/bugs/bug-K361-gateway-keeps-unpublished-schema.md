# K361: a gateway keeps a discarded schema that was never published

- **Found by** an independent tester (a model), testing the fix of [K350](bug-K350-gateway-keeps-discarded-history.md).
- **How it showed.** During a rollback that published nothing, the schema was extended through a gateway. After the rollback was undone, that gateway returned two values under each other's column names until it was restarted.
- **Cause.** The schema cache took the result of `ExtendSchema`, and a replica's newest schema, as valid for all later generations. Their terms had not been announced, so no conflict restarted the gateway.
- **Fix** (`schemaCache`). A fetched schema serves only the generations that were published when it was fetched. It serves later ones once a fetch returns it again at or above the generation at which it was first seen.
  The result of `ExtendSchema` is used only if it has a fetched schema's columns at the same positions, and only until another term is published. The tester's script passes.
  Rejected: emptying the cache at each new term. The right disks may have later generations of the shared term, which would be decoded wrongly until the outbox runs.
- **Tests.** `TestUnpublishedSchemaIsNotUsedForLaterGenerations`, `TestUnpublishedExtensionEndsWithItsTerm`, `TestSchemaIsNotFetchedAgainOnceItIsPublished`.
- **Cost.** After a gateway's start or a schema change, reads that need the new schema wait for one fetch for each published generation, until publication reaches the generation that the replica had at the first fetch.
  Until then they fail if no replica supplies a schema. The gateway that forwarded `ExtendSchema` now fetches too.
- **A host with several shards** reported its durable generation, but supplied the schema of its furthest shard. If only that shard's generation was unpublished, the schema counted as published.
  The host now answers from its lowest shard at or above the durable generation (`TestSchemaIsThatOfTheDurableGeneration`), at no cost. This needs only the hosts to be upgraded.
  From the code, the schema can still be newer than the reported generation if the shards at that generation refuse the request, or if a commit stalls between its two updates for the gateway's next round trip.
- **The clients** kept an unpublished schema for the term of its row ([K351](bug-K351-client-keeps-discarded-schema.md)). If the right disks then published later generations of that term with another extension, they named its values wrongly (P2).
  The gateway now marks a schema that it does not know to be published with `max_written_generation`. A client decodes a later row only with columns that a row has had for which it fetched a schema, and otherwise fetches again (`schemaCopy`, `SchemaCopy`).
  Rejected: a fetch for every later row, which is one for each generation while publication catches up with a backlog. Also rejected: the column rule without the mark, which is one fetch for each group after every election.
  - **Tests.** `TestClientDropsAnUnpublishedSchema`, `TestSchemaForARowHasALimitUntilItIsPublished`, `TestUnpublishedSchemaIsFetchedOnlyForLaterRowsWithUnverifiedColumns` and its Python equivalent. No test makes a real rollback for this.
  - **Cost.** One optional field, so the fix needs both the gateways and the client, and one exported function, `row.GetColumnCount`. A client that got a marked schema, as just after a gateway's start or a schema change, fetches again for the first later row of another group or with more columns.
    Once the gateway knows the schema to be published, that fetch is the last. Like a first fetch, it fails if the gateway lacks the schema and no replica supplies one ([K356](bug-K356-no-schema-while-ahead-of-the-outbox.md)).
- **Still open.** A gateway that knows other terms but not the row's does not mark the schema, so a client that fetches from it during the rollback can still keep discarded columns. `TestSchemaForARowOfAnUnknownTermHasALimit` is expected to fail.
  That gateway caches nothing for such rows, so with a mark each concurrent row of another group would cause a fetch from a replica, as in [K383](bug-K383-packed-rows-of-unknown-term-fetch-schema.md). This is from the code, and was not measured.
- **Later.** Fixed by [giving each generation its schema](../schema-by-generation.md), whose tests replace those named above.
