# K1379 to K1382, K1390, K1850 to K1854, K1910, K1912, K1950: one caller's reads stalled or ended nodes

[The cost of a read](../read-limits.md) has the design and the figures. No bug here lost data or gave a wrong answer. The testers are models.

| Id | Found by | How it showed | Cause | Fix | Test |
|---|---|---|---|---|---|
| K1379 | Two testers | Keyword searches with a date predicate stalled both replicas, and failed reads for a minute after the load | A search parsed each candidate's properties under a lock that commits need, on a goroutine that nothing bounded or ended | Properties are parsed when they are written. A search scans without the lock, in time slices, and ends at its deadline | `TestRangeOnLongListsEndsWithinOneTimeSlice`, `TestCostlySearchLetsInsertsPassAndEndsWhenAsked`, `TestHeavyKeywordSearchIsDeclinedOrWaitsForAPermitUntilItsDeadline` |
| K1380 | A tester | Searches of own documents with a timeout of 5 s ended after 27 s, and so did a small read behind them | They were ranked after the loop, without a bound or a deadline | Ranking counts as work, and a large read ranks round by round | `TestRankingOwnDocumentsByKeywordsCountsAsWork` |
| K1381 | A tester | `TIME` filters on lists delayed another client's read by 7.7 s | Only the bytes of the rows counted | Each evaluated element counts | `TestMainLoopEvaluatesABoundedNumberOfListElements` |
| K1382 | A tester | Reads of named features took a gateway past 4.4 GiB | Only the packed rows counted | The names count before they are built | `TestNamedFeaturesCountWithTheirNames` |
| K1390 | A review of the journal | Above 16 MiB of own documents, every search of their owner failed | A read held them all | It keeps the best k | `TestOwnerOfManyDocumentsIsSearchedInRoundsWithBoundedMemory` |
| K1850 | The test of the costliest reads | A read of 100 entities requested far more than its work limit | Each entity checked only its own lookup | The lookups share the limit | `TestFeaturesOfManyEntitiesAreRequestedWithinTheLimits` |
| K1851 | The same | Large requests piled up in a gateway | They waited to be decoded without a bound or a deadline | A quota, and half of the timeout | `TestLargeRequestIsNotDecodedWithoutRoomOrTime` |
| K1852 | The same | A client that was receiving one large result counted as stalled | Only a whole message counted as progress | Each MiB does | `TestCallerThatReceivesALargeResultIsNotStalled` |
| K1853 | The work on these fixes | One exact search made ordinary ones wait among the heavy searches | A host answers the searches of a batch together | Heavy searches have batches of their own | `TestHeavySearchesHaveBatchesOfTheirOwnAndEachHasItsLatestDeadline` |
| K1854 | The same | With TLS, anyone could open connections until a node had no memory or descriptors | Nothing bounded them | A port keeps 4,096 without credentials, and closes the oldest | `TestConnectionsWithoutCredentialsAreBoundedAndDisplaceNoOthers` |
| K1910 | A tester of these fixes | Four threads that canceled each search after 40 ms failed 208 of another client's 1,900 keyword searches | A cancellation freed the gateway's permit, but the host ran on until the timeout | The next message to a host names the batches for which nobody waits | `TestNextMessageCancelsABatchWhoseSearchesHaveAllEnded`, `TestSearchesEndAtTheirTimeoutOrCancellation` |
| K1912 | The same | 400 searches of 108 KB of decomposed Vietnamese raised another client's median from 1.2 to 260 ms | The fix of K1380 ranked in the main loop, and counted 8 ns for a byte that takes 80 | Only a large read ranks in its loop | `TestMainLoopRanksNoOwnDocument` |
| K1950 | Another tester of these fixes | A search with an answer of 96 KB failed with `LIMIT_EXCEEDED` | The fix of K1390 failed once the best k own documents so far had 64 MiB, although later ones displaced them | The worst of them lose their bodies, and the read fails only if one of those is in the answer | `TestOwnDocumentsExceedTheResponseLimitOnlyIfTheyAreInTheAnswer` |

K1950 remains for a hybrid search whose fusion selects an own document that follows 64 MiB of others in one ranking.

K1912 was a regression, and was never released. After its fix the tester's script has a median of 1.1 ms and a maximum of 28 ms.
After the fix of K1910 its script fails no read, and a host uses 0.3 s of CPU after the last cancellation instead of 22 s.
