# K1343, K1411, K1344, K1345, K1410, K1520 and K1350 (clocks, topics): capture trusted brokers, positions and clocks

Independent testers (models) found each with real brokers. The clocks and the missing topic came from a review.

| Bug | Symptom and cause | Fix | Test |
|---|---|---|---|
| K1343 | A leader that had lost the controller proved freshness with its old offsets | Before each marker's listing, every leader of a replicated partition forwards a `DescribeQuorum`, and must have the metadata log up to its high watermark | `TestRecords/deposed_leader` |
| K1411 | A hanging broker without a mapped replica failed reads, because descriptions went to any broker | All requests of a barrier go to leaders of mapped partitions | `TestRecords/unrelated_broker` |
| K1344 | With `independent_records`, the former owner's delete of a unique value followed the new owner's put | An id that can pass between rows is refused in a topic with several partitions | `TestIDThatCanPassBetweenPartitionsIsRefused` |
| K1345 | The snapshot of a restored database had lower positions, and was dropped or refused | It replaces the old history, whose records are told apart by the connector's time | `TestSnapshotOfARestoredDatabaseReplacesTheOldHistory` |
| K1410 | A new stream refused every topic that had lost records | It needs a whole snapshot instead, which the counts prove. A topic without any snapshot is now refused | `TestRecords/retention` |
| K1520 | A table that left the mapping kept its items as fresh | Capture refuses the mapping. Its checkpoint lacks the table's ids, so it cannot delete them | `TestRecords/removed_topic` |
| K1350 | A snapshot's end compared the connector's clock with the database's | It is also no earlier than the database's time of the snapshot plus the duration of its reads | `TestSnapshotEndsAfterItsReadsByTheDatabasesClock` |
| K1350 | A database clock that was ahead hid lag | The largest lead seen is subtracted, and one above 1 s proves no marker. A lead below the connector's delay leaves no trace | `TestCommitFromTheFutureProvesNoMarker` |
| K1350 | With `independent_records`, a missing topic was an empty table | It is refused | none |

- **K1341, K1342, K1057 and K1058** were fixed by the snapshot's counts and the earlier work on previous values. Their reproductions pass with the documented settings.
- **K1724,** found by a tester of the fix of K1343: a broker with a replaced disk counted as behind for 5 minutes, while the controller listed its predecessor. Any entry with its id now counts (`leaders_test.go`).
- **Rejected for K1343:** asking the followers. One that hangs would fail reads until it leaves the in-sync set. **Cost:** reads of plain topics fail while Kafka's controllers have no quorum.
- **Rejected for K1344:** ordering by the source's positions. A delete can be delayed without bound, so that needs a saved position for every item. Transactions give the right value.
