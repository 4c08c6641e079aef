# K365: `GetSchema` answers from the cache of a discarded history

- **Found by** an independent tester (a model), testing the fixes of [K350](bug-K350-gateway-keeps-discarded-history.md) and [K351](bug-K351-client-keeps-discarded-schema.md).
- **How it showed.** After a rollback was undone, a gateway knew only terms above the published generation, so it did not restart. 11 of 20 new clients read from another gateway, got the schema from this one, and swapped column values.
- **Cause.** The request had no term, so the cache seemed to cover its generation.
- **Fix** (`schemaCache.coverRow`). Both clients send the row's term. A gateway that knows only other terms asks a replica, and does not cache the result. The tester's 20 clients are right.
- **Tests.** `TestSchemaForARowOfAnUnknownTermIsNotFromTheCache`, `TestRowsAreDecodedWithTheSchemaOfTheirHistory`, `test_schema_cache.py`.
- **Cost.** One optional field, `GetSchemaRequest.term`. The fix needs both the gateways and the client.
