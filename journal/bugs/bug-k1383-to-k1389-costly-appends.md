# K1383 to K1389, K1860 to K1862: legal appends exhaust memory or stall publication

Independent testers (models) found K1383 to K1389 on real processes. The model that fixed them found K1860 and K1861 by reading, and K1862 with `test/costs`.
[The options and the measurements](../cost-of-appends.md) are separate. No stored term or answer changes.

**K1383.** Ten appends of 21 MiB with lists of empty lists took an outbox node beyond 6.7 GiB. Each was decoded before admission, at 150 bytes for an element of 4.
Properties, feature values and labels now stay encoded while a request waits, and a node decodes 4 MiB of large ones at once. An event counts as at least 128 bytes. The same ten peak at 2 GiB.
Tests: `TestWaitingRequestTakesASmallMultipleOfItsCharge` and `TestDeferredFieldsAreStoredAndForwardedLikeDecodedOnes`.

**K1384.** Appends that waited for a token's rate counted towards no limit, and over HTTP they kept the node's space for uploads from other tokens.
A token may now have 64 MiB waiting, beyond which it gets `OVERLOADED`. An append's body stops counting as an upload once it is decoded.
Test: `TestWritesThatWaitForARateAreBoundedForEachToken`.

**K1385.** 120,000 puts and retractions of one document took 22 s of CPU, and 20,000 vectors of one document 13 s, because each visited stored data.
A document store now applies only the last live and the last backfill mutation of a row in a generation. Both take 0.1 s or less.
Test: `TestDocumentStoreAppliesOnlyTheLastMutationOfARowInAGeneration`.

**K1386.** 30 MB of U+FDFA took 50 s to normalize and split, inside the commit. The tokenizer now has a table of characters, which makes that 7 times as fast, and Russian 5 times.
With keywords, a request's texts may have 48 MiB after normalization. Stored documents are not limited.
Tests: `TestTextCountsAtItsNormalizedSizeIfTheSchemaHasKeywords`, `TestExpandedCharactersAreNotNormalizedOneByOne` and `TestSegmentsAreNormalizedLikeTheWholeText`.

**K1387.** Each distinct property name had three columns with maps, of 2.7 KB together. A segment now has at most 4,096 columns, and the others share one, at under 300 bytes for a name.
A comparison on those has no bitmaps. Tests: `TestDistinctPropertyNamesTakeLittleMemory` and `TestPredicatesAgreeWithNaiveEvaluatorInOverflowColumns`.

**K1388.** Each shard's record in the commit log had the whole schema, and a restart decoded each copy: 3.7 GiB for 128 shards. A commit now logs its controls once, and
the readers of checkpoints share one decoded schema. The restart takes 115 MiB. Older logs are read as before. The new record needs no format version, because `d64f3d93` refuses a directory that this release has opened.
Test: `TestSchemaIsLoggedAndDecodedOnceForAllShards`.

**K1389.** With 4,096 shards a new cluster answered after 80 s or more. A host reported all shards after each change of one. It now reports changes of phase together, up to 25 µs for each shard later.
Building a directive, trimming the log for each new shard and replay were quadratic too. The cluster answers after 7 s, and the coordinator uses 0.8 s of CPU instead of 77. With the first change alone, those were 18 s and 4.4 s.
Test: `TestShardsThatChangeTheirPhasesTogetherShareReports`.

**K1860.** `Erase` and `OpenStream` decoded up to 256 MiB of empty strings before any check, and one event could have millions of values. They are now counted first.
An `Erase` also counts as queued while it waits for the scans. Test: `TestListsAboveALimitAreRefusedBeforeDecoding`.

**K1861.** A row with only the last of 16,384 columns is stored in 4 KB, so a request of 500 KB held 48 MiB while it waited. A body beyond twice its request now counts towards a limit of 256 MiB.
A row with only the first column no longer costs the time of all. Test: `TestBodiesThatOutgrowTheirRequestsCountTowardsALimit`.

**K1862 is open.** See "What remains" in the measurements, and `test/knownissues`.
