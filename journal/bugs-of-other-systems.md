# Bugs of other systems, as tests

Names in lower case are scenarios in [test/simulation/testdata/schedules](../test/simulation/testdata/schedules).

| Report | Fault | Tests |
|---|---|---|
| CockroachDB 78980 | Cleanup between a read's floor check and its view | `TestFloorPassesReadInProgress`, `TestRestoreReplacesDataUnderReadInProgress`, each engine's `ReadAfterCollectionFails` |
| SpiceDB 1200 | The newest revision expired by age | `lease-on-an-old-generation`, `TestFloorPassesGenerationOneWindowAfterItsSuccessor` |
| Beam 40176, Flink 5634 | A quiet partition holds the watermark, or a blocked one is skipped | `TestQuietAndUnavailablePartitionsHoldNobodyBack`, each store's `ReportsProgress` |
| TiCDC 5114 | Progress reports stop while the connection stays open | `lost-progress-reports` |
| CockroachDB advisory 104309 | Progress is confirmed ahead of its data | `TestCutWithoutItsEntriesIsNotDelivered`, each store's `RefusesGap` |
| PD 9157, 4885 | A former leader goes on; a re-elected one serves old memory | `former-leader-proposes`, `leader-returns`, `TestQuorumNeverConfirmsSupersededGeneration` |
| etcd 3.5 inconsistency | The position is saved before its data | `TestPowerLossDuringCommitOrCheckpoint`, the `restart-all` schedule |
| Milvus 52166, 24234 | A rebuilt segment misses a delete; deletes are replayed twice | `TestRetractionDuringMerge`, `TestReplaySkipsRepeatedGenerations` |
| Feast 5163 | A backfilled row replaces a newer one | Each engine's `BackfillLosesToLiveWrite`, each store's `SkipsStaleBackfill` |
| RisingWave 27028 | A delete during a backfill is lost in a crash | `restart-in-backfill`, `TestBackfillDeleteSurvivesCheckpointAndCrash` |
| etcd 12291, kopia 1437 | Lease expiry follows the wall clock, or misses a suspension | `clock-steps`, `paused-beyond-retention`, `TestServersDoNotReadTheWallClock` |
| etcd 15247 | A leader stalled in fsync revokes leases after its replacement | `stalled-former-leader`, `paused-former-leader` |
