# K1326 to K1332, K1336, K1337: a marker vouches for more than its source read

**Found by** models that tested capture, the engines and the limits, with a script for each on real processes. [Write sets and markers](../write-sets-and-markers.md) has the options.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| K1326 | Restarted without a table, capture served its old items as fresh | A declaration replaced the write set at once | What it leaves out counts until the next marker, and in the coordinators until that is published | `TestWriteSetGrowsWithWritesAndIsReplacedByADeclaration`, `TestWriteSetNarrowsOnlyOnceThatIsPublished` |
| K1327 | A newly mapped table read as empty and fresh | The previous mapping's marker stayed | A wider write set or another `mapping_digest` discards the marker. `marker_epoch` makes coordinators and gateways forget what they knew | `TestMarkerHoldsOnlyForTheDeclarationThatReportedIt`, `TestDiscardedMarkerMakesTheStalenessUnknown` |
| K1328 | The old capture deleted a moved table's items for good | A digest of keys does not show a successor | A capture refuses items that another capture's checkpoint covers. One that unmaps items stops if another kind of followed stream writes such data | `TestTableMovesToAnotherCaptureOnlyAfterItHasLeftTheFirst` |
| K1329 | A write outside the write set was served as fresh | Publication ran ahead of the head that had the wider set, and an announcement overtook the confirmation that had it | Publication waits for the head. `widening_generation` tells a gateway that its table is outdated, and every stream then counts | `TestFirstWriteToAGroupHasTheLagOfItsStream`, `TestEveryStreamCountsUntilAWiderWriteSetIsConfirmed` |
| K1330 | `erase_entity` added no groups or keys | It names none | It adds all data | `TestEveryKindOfEventHasAWriteSet` |
| K1331 | A list above 16 KiB lost streams, or failed every read | It was cut to its first stream, and a final verdict was rebuilt from its names | Statuses go first, and then write sets are merged. A final verdict keeps all data of the committed one | `TestListAboveItsSizeLimitFailsTheReadsOfEveryStream`, `TestVerdictOnAMergedListIsFinal` |
| K1332 | A large mapping declared nothing | nil meant both "all data" and "absent" | Capture sends all names, and the outbox applies the limit | `TestLargeMappingDeclaresAllItsNames` |
| K1336 | A resumed transaction's parts left the write set | The declaration replaced it | A declaration that keeps parts keeps their data | `TestResumedPartsStayInTheWriteSet` |
| K1337 | An export of a lagging source succeeded | A bounded read's lease listed only the streams above its own bound | It also names a lagging stream, with an empty write set. `CreateSnapshot` ignores `Options.MaxStaleness` | `TestLeaseOfABoundedReadNamesALaggingStreamButPermitsItsData` |

K1329 was reported for declared write sets. With the declaration left out, its script failed too, in 32 of 59 reads: the race in the gateway applied to both.

**Not covered.** A successor that follows no source, such as a load or an application, is invisible to capture, which deletes an unmapped table's ids as the manual says. Below format version 5, K1326 and K1327 remain.
