# K1416, K1419, K1431: calls that failed for a cause outside them

**Found by** testers (models) on real processes.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| K1416 | `snapshot create` failed while any stream of features lagged | Its lease came from a read of all groups | After `SOURCE_LAGGING` the client tries a node, a document, and each group. It fails only if no read could use the snapshot | `TestSnapshotBesideALaggingStreamPermitsTheOtherData` |
| K1419 | A forbidden transaction failed the valid ones before it | The Go producer split a refused request only for `INVALID_ARGUMENT` | It also splits for `PERMISSION_DENIED`, `CAPABILITY_MISSING` and `UPGRADE_INCOMPLETE` | `TestProducerSavesEverythingBeforeAnyRefusedTransaction` |
| K1431 | Every export failed under an `erasure_deadline` below 4 minutes | Its own snapshot had a fixed ttl of a minute | It halves the ttl until the coordinator accepts it | `TestExportWorksUnderTheShortestErasureDeadline` |

A read that uses no data would be simpler for K1416, but the API has none, and a gateway of `d64f3d93` would refuse a new one. The client does not have the cluster file, so it cannot compute the ttl of K1431.

**Cost.** Only failing calls do more work. An export beside a lagging stream of features now fails after it has claimed its directory, as it already did beside other streams.
