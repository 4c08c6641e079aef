# K1326 to K1332, K1336, K1337: a marker vouches for more than its source read

**Found by** models that tested capture, the engines and the limits, with a script for each on real processes. [Write sets and markers](../write-sets-and-markers.md) has the options.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| K1326 | Restarted without a table, capture served its old items as fresh | A declaration replaced the write set at once | What it leaves out counts until the next marker, and for all earlier generations | `TestWriteSetGrowsWithWritesAndIsReplacedByADeclaration` |
| K1327 | A newly mapped table read as empty and fresh | The previous mapping's marker stayed | Another `write_set` or `mapping_digest` discards the marker. `marker_epoch` makes coordinators and gateways forget what they knew | `TestMarkerHoldsOnlyForTheDeclarationThatReportedIt`, `TestDiscardedMarkerMakesTheStalenessUnknown` |
| K1328 | The old capture deleted a moved table's items for good | A digest of keys does not show a successor | A capture refuses items that another capture's checkpoint covers. One that unmaps items stops if another kind of followed stream writes such data | `TestTableMovesToAnotherCaptureOnlyAfterItHasLeftTheFirst` |
| K1329 | A write outside the write set was served as fresh | Publication ran ahead of the head that had the wider set, and an announcement overtook the confirmation that had it | Publication waits for the head. `widening_generation` tells a gateway that its table is outdated, and every stream then counts | `TestFirstWriteToAGroupHasTheLagOfItsStream`, `TestEveryStreamCountsUntilAWiderWriteSetIsConfirmed` |
| K1330 | `erase_entity` added no groups or keys | It names none | It adds all data | `TestEveryKindOfEventHasAWriteSet` |
| K1331 | A list above 16 KiB lost streams, or failed every read | It was cut to its first stream, and a final verdict was rebuilt from its names | Statuses go first, and then write sets are merged. A final verdict keeps all data of the committed one | `TestListAboveItsSizeLimitFailsTheReadsOfEveryStream`, `TestVerdictOnAMergedListIsFinal` |
| K1332 | A large mapping declared nothing | nil meant both "all data" and "absent" | Capture sends all names, and the outbox applies the limit | `TestLargeMappingDeclaresAllItsNames` |
| K1336 | A resumed transaction's parts left the write set | The declaration replaced it | A declaration that keeps parts keeps their data | `TestResumedPartsStayInTheWriteSet` |
| K1337 | An export of a lagging source succeeded | A bounded read's lease listed only the streams above its own bound | It also names a lagging stream, with an empty write set. `CreateSnapshot` ignores `Options.MaxStaleness` | `TestLeaseOfABoundedReadNamesALaggingStreamButPermitsItsData` |

K1329 was reported for declared write sets. With the declaration left out, its script failed too, in 32 of 59 reads: the race in the gateway applied to both.

## Holes in the first fix

Another model tried to break it on real processes, and found five.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| K1680, K1683 | After a narrowing, generations from before it were served as fresh: after a coordinator's restart, by a fallback, and on a lease | Only a coordinator's memory kept the former set, and only until its publication | The cut keeps it, with the generation at which it ended, and every judge uses the set of the generation | `TestNewestCutCoversTheWriteSetOfEveryGeneration`, `TestGenerationIsJudgedByItsOwnWriteSetAlsoAfterARestart`, `TestEarlierGenerationHasTheFormerWriteSet` |
| K1681 | The first `mapping_digest` of a stream kept its marker | It was adopted | It discards the marker, unless the producer proves that nothing has changed | `TestMarkerHoldsOnlyForTheDeclarationThatReportedIt` |
| K1682 | A group that was declared after an `erase_entity` kept the marker | The declaration was compared with all that was written | It is compared with the previous declaration | The same |
| K1741 | Found in a second test: K1682 remained for the first declaration, and for a stream of format 4 | There was no previous digest to compare | It keeps the marker only if it equals the recorded set, or the producer proves that nothing has changed | `TestFirstDeclarationKeepsTheMarkerOnlyIfItIsTheRecordedSet` |
| K1685 | A capture from Kafka that started during the copy lost the table's items | The copy looked for successors only at its start | It looks again before its commit | `TestCopyStopsForASuccessorThatIsOpenedMeanwhile` |

K1680 also returned through `DeleteStream`, as [K1740](bug-k1740-deleted-stream-served-as-fresh.md).

**Not covered.** A successor other than a capture from PostgreSQL that opens its stream and writes between that last check and the commit. A successor that follows no source, such as a load or an application, is invisible to capture, which deletes an unmapped table's ids as the manual says. Below format version 5, K1326 and K1327 remain.
