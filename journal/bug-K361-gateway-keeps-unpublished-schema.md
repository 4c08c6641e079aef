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
- **Still open.** A client that has fetched an unpublished schema keeps it for the term of its row ([K351](bug-K351-client-keeps-discarded-schema.md)). If the right disks then publish later generations of that term with another extension,
  it names their values wrongly (P2) until a later term is published. A fix needs the generation of each schema change, or a fetch for each generation. `TestClientDropsAnUnpublishedSchema` is expected to fail.
