# K376: without coordinators, leased reads are slow or fail after an election of the sequencer

- **Found by** an independent tester (a model), testing the fix of [K366](bug-K366-lease-of-unknown-term-uses-discarded-caches.md), which caused it. It was never released.
- **How it showed.** Leased reads of unpacked features on a gateway that was cut off fell from 65,000 to 650 a second. With one graph replica paused, about 80% timed out.
- **Cause.** Each read fetched the schema, and a stream completes its reads in sequence.
- **Fix** (`schemaCache.CoverUnknownTerm`). The gateway keeps the last such schema for each of 8 terms, apart from its other schemas. It serves leases of the same term up to the generation for which it was fetched.
- **Test.** `TestSchemaOfAnUnknownTermIsFetchedOnceForEachLaterLease`.
- **Cost.** A lease of a later generation still waits for a fetch, because the replica's schema may have been unpublished ([K361](bug-K361-gateway-keeps-unpublished-schema.md)).
