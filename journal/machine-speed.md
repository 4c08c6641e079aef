# Making the verdict of CI independent of the machine's speed

## Problem

CI refused 4 of 8 submissions. Six tests failed in the last one, on a machine that was 1.5 times slower than usual, and 14 more failed in earlier runs or at a load average of 200.
Their timeouts were real, and CI ran them under the race detector beside up to 12 simulations, the compiler and seven other packages.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Tests with nodes in their own process | `nodetest.Simulate`: the simulation's clock and network, in a child process with two processors, or one under the race detector (see below). About 220 tests of the outbox, gateway, store and coordinator use it, with unchanged limits, workloads and seeds | Longer timeouts, which hide stalls. One bubble around a whole package: a new test with a real socket would hang |
| Their disks | Unchanged. A system call stops the simulated clock, so real files work | The simulation's disks: the tests wrap their own |
| What stays real | Two tests with an S3 server, and one with a collector of traces | |
| CI | The simulations and all compilation share the stage that saturates the machine. Then four packages with clusters run beside three others. The fault schedules, and the rolling upgrade under the race detector, run alone | Lower priority for the simulations: they would still share caches and cores |

The outbox's tests took 170 s, and now take 24 s. The simulated tests no longer use the kernel's sockets, and their computation takes no time. `internal/direct` and the packages of `test` still cover both.

A first version let each child process take a cluster permit, while its parent held one. Two such packages could have waited for each other.

## The 20 tests

The old tests ran under the race detector on six cores beside 12 busy threads, and then on a fraction of one core. To tell starvation from a stall, the outbox's limit of 40 s was lifted in a copy.
"5 of 5" is five runs in a row of the new test under the race detector, on those six cores beside the 12 threads. Other work shared the machine.

| Test | Cause, and its evidence | Change | Result |
|---|---|---|---|
| `TestManyPartitionsDoNotFillTheDisk` | One deadline for 4 s of CPU time. With a quarter of a core it ends after 17 s. The log of CI has no warning of a full disk, so no trim had stalled | Simulated | 5 of 5 |
| `TestFollowerWithSmallDiskCatchesUpAfterTheTrim` | 7 s of CPU time; 31 s with a quarter of a core. In CI it was still appending, and had not begun to wait for the follower | Simulated | 5 of 5 |
| `TestSpanWaitsForTheCoordinatorsAndSurvivesPowerLoss` | 8 s of CPU time; 37 s. In CI it had passed both power losses, and was in its last append | Simulated | 5 of 5 |
| `TestSubscriberCatchesUpThroughTheArchiveAfterFailovers` | 28 s of CPU time; it passes after 91 s | Simulated | 5 of 5 |
| `TestTrimmingKeepsEverythingAfterTheTrimGeneration` | 12 s of CPU time; 36 s | Simulated | 5 of 5 |
| `TestLargeEntryCrossesSlowRaftConnections`, `TestRestartOfAMinorityNeedsNeitherAnEpochNorTheLocation`, `TestChunkOfAnUncommittedDraftIsAdmittedAfterTheHeadCheck` | **Not reproduced:** they passed in 15, 7 and 4 s. Starvation is inferred from the same deadline, and from no stall on the simulated clock | Simulated | 5 of 5 each |
| `TestOldDisksThatLackOnlyAnEpochAreRefused/set_0` | The [stand-in for a coordinator](replaced-tests.md) never reported if the sequencer had read the archive first. With that order forced, the former stand-in times out in 10 of 10 runs. No call was acknowledged | Simulated, with both orders | 5 of 5, and 500 plain runs |
| `TestConnectionsThatTakeNoResultAreClosedAboveTheGatewayLimit` | Its first read of 16 MiB missed the default timeout of 5 s, or met 2 s of silence, in 6 of 6 starved runs. The test then waited 20 s for that answer | Simulated | 5 of 5 |
| `TestClientThatStopsReadingIsRefusedAlone` | In 1 of 6 starved runs, one batch of 50 reads got `STORE_UNAVAILABLE`. The other 4,950 were answered or refused | Simulated | 5 of 5 |
| `TestGatewayWithOtherLayoutAnswersNoRead` | **Not reproduced** in 11 runs. It takes 7 s of CPU time, and requires reasons that depend on what arrives within 1 s | Simulated | 5 of 5 |
| `TestFollowerWithoutMajorityReturnsTheLastPublication` | The supposed follower had won the election, and met [K1591](bugs/bug-k1591-deposed-leader-forgets-its-routes.md) | Fixed in the product, and simulated | 5 of 5 |
| `TestGrowthFailsNoRead` | Starved, the gateway refused 2,626 reads while the growth completed. "No replica is known to answer" is what reads get once a shard's hosts have been silent for 2 s, and here each shard has one: [K1590](bugs/bug-k1590-excluded-replica-is-not-named.md). 60 simulated seeds had no such error | Simulated, and on real processes only without the race detector | 5 of 5 |
| `TestAtomicAppendSplitsSparseRowsOfAWideGroup` | It converts 21,000 rows of 10,000 columns. It passed after 131 and 135 s of its 180 | Simulated | 5 of 5 |
| `TestLostClusterIsRestoredTwice` | At 25 runnable threads for each core, four runs reached their second round and then the deadline, at three different steps. **Its failure other than by a timeout was not reproduced** | None | 5 of 5 |
| `TestSchedules/shard-outage` | A read may fall back only within `grant_window`, 10 s. A slow run reached that step 11.1 s after the kill, and then waited for ever | Under the race detector the window is 10 times as long, like the other times. It runs alone | 4 of 5, twice: `OVERLOADED` |
| `TestRollingUpgradeUnderLoad` | One run met [K1592](bugs/bug-k1592-schema-fetch-forgets-moved-shards.md). Others complete the upgrade, but a starved gateway refuses reads | Fixed in the product. With the race detector it runs alone | **1 of 4** upgrades |
| `TestSchedules/misbehaving-clients`, `TestSchedules/overload` | **Not traced.** They measure what one client's CPU time does to the others, and `overload` sends a multiple of the capacity that it has just measured | They run alone, also of the other schedules | One run each, which passed. It has ten times the timeouts, as always under the race detector |

The last four send reads at a fixed rate, and tolerate no refusal or no timeout. A cluster that lacks the CPU time for that rate must refuse or delay reads, so no correct cluster passes them under every load.
They need old releases, real processes or real CPU time, so CI gives them the machine. `shard-outage` is also simulated.

`TestAddingAndDrainingHostsFailsNoRead`, `TestMoveSurvivesCrashAtEveryStep` and `TestSplitFailsNoRead` have a fixed rate too, and still run beside three other clusters.

`TestStoppedSourceFailsOnlyTheReadsOfItsData` failed once in CI, with `SOURCE_LAGGING` after 2 s. Its first read could precede the stream's first write, and its second the first marker. That is inferred. It now waits until that marker is published.

## Limits and workloads that had been loosened

Nobody else has checked these changes yet.

| Loosened | Now |
|---|---|
| The store tests' limit of 2 minutes | 40 s again |
| Four real schedules with a timeout of 50 s | The profile's times again, except under the race detector, as before |
| 13 schedules only in the simulation, with seed 1 | Also on real processes again, with a random seed |
| The record check repeated its last append and its scan | One attempt again. `GENERATION_NOT_PUBLISHED` is final again |
| The audit's one-off appends wrote no keys or notes | They write unique keys and own notes, in a key space that no other client writes |
| The audit accepted any `SOURCE_LAGGING` of a followed stream | It is a violation if a published marker is younger than half the bound. 48 seeds pass |
| No bound on the `disk` engine's work for deleted subkeys | `TestDiskEngineWorkIsLinearInDeletedSubkeys` compares CPU time, because the engine counts no comparisons. A planted scan of the deleted subkeys fails it |
| No bound on its unflushed data | `TestUnflushedDataIsBoundedOnAFullDisk`, with the former sizes. It fails if commits are admitted during a stalled flush |
| The schedules wait for a completed demotion before a restart | **Unchanged.** Without that wait they meet K25, which is open and has its own reproduction |

## A crash of the race detector

With two processors, `TestBackupHasOnlyTheChangesAndRestores` once ended with SIGSEGV below `runtime.(*timer).maybeRunChan`. In Go 1.26, `unlockAndRun` uses the bubble's one `raceCtx` on whichever thread runs a timer.
That two threads used it at once is inferred from that source; the crash was not repeated. Under the race detector a simulated test now has one processor. Tests that call `synctest.Test` directly still have several.
