# A check of the tests that were replaced since `1f8b8a7`

By an independent tester (a model) who wrote none of the changes. It listed the 200 test functions that are gone or renamed, and read the
differences of the Go tests that changed, and of both checkers. It compared the fault scenarios with their successors. Deleted unit
tests of terms, of schema caching and of capture's server selection, and those in Python, were matched to successors by name only.

**Verdict:** three scenarios had no successor, and are restored. Two assertions are withdrawn with their mechanism. Three things are weaker, as stated below.

## Restored, in `test/simulation/returning_disk_test.go`

| Deleted | Missing case | Now |
|---|---|---|
| `TestReplicaWithGenerationsOfOldDisksStopsServing`, `TestReplicaWithAnOldDiskAnswersNoReadWithoutTheOutbox` | The replica's branch has *higher* numbers than the right one. The successors had only lower ones | `TestReplicaOfAnUndoneRollbackAnswersNoRead` |
| The end of `TestReplicaAheadOfTheOutboxRefusesReadsAndKeepsItsData` | The kept data is served again, without a sibling or a backup | `TestReplicaServesItsKeptDataOnceTheRightDisksAreBack` |
| `TestHostWithTwoShardsDoesNotRestoreADiscardedBackup` | The discarded backup is the only one | `TestDiscardedBackupIsNotRestoredIfItIsTheOnlyOne` |

## Withdrawn

- **A replica that was ahead resumed without a restart.** Written that way, the second test above failed. Once the outbox has begun an epoch without the replica's
  generation, the replica refuses reads until it restarts, and its log says so. The test has that restart. Before such an epoch, none is needed.
- **`TestOldDisksHaltIfOtherMountPointsHaveOlderSegments`** gave two nodes an old copy of the whole location, and the third the current one. Its successor's copies lack the
  marker. By reading `HeadCheck.RecordClaim`, the first marked location that answers decides, so with old disks on every node a marked old copy can now hide the rollback.
  The unarchived writes are then not the only ones lost. Their tokens are still refused.

## Weaker

| Change | Why | Left to |
|---|---|---|
| The simulated schedules have seed 1, where the real ones drew a seed | CI no longer meets new sequences of `random` by itself | `scripts/simulate -s`, and `TestPostgresFeatureStore`, which still draws one |
| The audit accepts any `SOURCE_LAGGING` of a stream that was ever followed | It would pass a cluster that fails reads without a lag | `TestFaultsOfTheClusterAreNoSourceLag`, and a new check in `test/recordcheck` |
| K290's test requires 3 snapshots, where the expected failure asked for at most 2 | That limit was never met or enforced. The job now meets every attempt instead of one, so the test shows what K290 is about, that a copy is saved | Accepted |

## At least as strict

| Change | Reasons |
|---|---|
| 13 schedules and 7 fault cases moved to the simulation | Same durations, overrides, figures and assertions; the files are identical. Four also run on real processes with longer timeouts, and keep the original ones in the simulation |
| `test/lostmember` | Step for step |
| The outbox's archive, lister and halt tests | `cold_start_test.go` has each other combination of mounts, and also requires that the right disks resume |
| The coordinators' resumption | The rising floor is replaced by `RequiredGeneration`, which is asserted |
| The rolling upgrade | Starts at `1f8b8a7`, and adds its libraries, a downgrade and a cold start. The adapter that stayed on the old release is withdrawn, and the test requires that it blocks the raise |
| `checkColdStart` starts the gateways last | The test was new, and wrong: P4 requires the errors that it got. `test/recordcheck` restarts clusters beside running gateways |
| Pipes | Each earlier input must still commit nothing. A killed exporter was an expected failure, and is now required |
| Capture's slots, failover and partition filters | A refusal became right data and an untouched other slot. A list of hosts must be refused. The harness's maximal `max_source_lag` is the old behavior |
| The audit's checker | Two more rules for chunks. `HISTORY_MISMATCH` passes only while a whole set has wrong disks. `schema_generation` is ignored like `term`, and `test/recordcheck` decodes rows by it. A read by key does use the graph store |
| The audit's one-off appends write no unique key or note | Their order was undecidable. The [record check](record-check.md) met the same false violations independently. Streams still write both |
| The benchmark's checker | A range of generations is no longer tried across epochs, which accepts less. An empty set of models is no longer taken for an unknown one |
| The Raft simulation | Existing seeds draw the same faults. Only the new test with skipped members uses the pre-vote |
| `wall_clock_test.go` | Excludes exactly one type name |
| The hand-over and link tests | The cases are in `TestSelectLeader` and in the moved test |
| The audit's checker accepts `REVERSE_EDGES_INCOMPLETE` and `BACKFILL_CONFLICT` | Only before the type was first answered, and only for a backfill of reverse edges |
| The random schedule's wrong disks; the watchdog's 2 minutes of CPU time | It adds cold starts and a survivor that is behind. `TestMissingMountOnAMajority` keeps the former case. The watchdog detects only hangs |
| `TestVerdictAndWriteSetOutlastRestartsAndTheOutbox` first waits for an answer and for the bound | Its first wait could end before the first marker, when there is no verdict to keep. Its assertions are unchanged |

## The tests that changed from `9ba0ad0` to `7c2f7e4e`

By another independent tester (a model). It listed the 21 test functions that are gone or renamed, and read the differences of the tests of replication,
the clients' router, the gateway, the stores, the simulation and the audit. It also read the later changes up to `c168a90b`.
The deleted tests of `pebble` were compared by their assertions.

**Verdict:** three cases of the `pebble` engine had no successor, and are restored; they pass. Five things are weaker.

| Deleted | Missing case | Now |
|---|---|---|
| `TestPebbleReportsDamagedTables` | A read that fails with EIO, and damage that a get or scan finds. The successor had only changed bytes, and only an export | `TestEveryReaderOfAnUnreadableSegmentReportsDamage` |
| `TestPebbleReportsDamageThatACompactionFinds` | Only a compaction reads the damaged file | The same test |
| `TestPebbleClosesWhileAKeyCompactionWaitsForSpace` | A shutdown while background work waits for space | `TestHostStopsWhileAFlushWaitsForSpace` |

| Weaker | Left to |
|---|---|
| Nothing bounds the `disk` engine's work for deleted subkeys, as `TestPebbleWorkIsLinearInDeletedSubkeys` did by counting comparisons | `TestScanDoesNotPassCollectedSubkeys` for scans; the reproductions `pebble_hub_*` for writes |
| The engine's test of a full disk no longer requires that unflushed data is bounded | `TestFullDiskInAFlushIsReported`, which requires that the host reports the full disk |
| The clients' throttle tests set `is_overloaded`. Throttling on refusals alone is withdrawn | The upgrade step: gateways first |
| The test of split votes requires jitter only once elections back off, and no longer after the first failure | Withdrawn with that behavior, which delayed the failover from a slow site |
| The simulation of replication replaces no disk while a change of the view is pending. This limits only its new runs with member changes | `test/recordcheck -schedule members`, which empties a disk during a change |

| At least as strict | Reasons |
|---|---|
| `demotion_test.go` | Each scenario of pairing remains, with the same steps. `checkCandidate` and `checkReporters` replace `checkDependents`, and `checkRecoveredVote` the test of the dependent's vote. One test now also tells the demoted member to skip, as `genpin skip-member` does |
| The calibration's "filters are no harder", with 300 samples instead of 40 | The case with 40 remains as "few filters are known", and requires a higher effort. Three other cases went from 100 to 300 unfiltered samples; "few searches are known" covers the smaller number |
| `TestSitesMeetTheirLatencyTargets` | The latency limits are unchanged. The slope's limit of 1.1 copies is below the former 1.3, and the constant has its own |
| `TestDiscardedCutsOfAnotherSetAreNotMerged`, and the audit's `copyOldDisks` | Each only ensures its precondition. The assertions are unchanged, and the excluded case of the second has its own test |
| The audit's recorder | It names a stream only once that is open, and waits for the first schema. The checker is unchanged |
| The overload schedule, and `TestReplicaServesItsKeptDataOnceTheRightDisksAreBack` | Stricter: no tolerated timeouts, and no restart |
| `TestSilentStreamIsReplaced` | The router's test now assumes the lost connection; `TestCallsReconnectAfterTheirConnectionGoesSilent` has a real one |
| `TestIdleReplicasAreProbedInTurn`, `TestLocationIndexMatchesMap`, `TestExcessBatchesAreRefused`, the tests of compression, of layouts and of lost members | The new rate within 1 instead of 2; moved to `internal/hashindex`; otherwise the same assertions |

## Three tests whose precondition was a race

| Test | Cause | Change |
|---|---|---|
| `old-disk`, `shard-after-trim` | In about one run of five the replicas caught up from the outbox, correctly, instead of a backup. By reading: a listing can lower the confirmed trim generation until the first segment is deleted. Wrong guess: that the copy was ahead of the acknowledged generation | It waits for a second trim |
| `TestInjectedPartitionHoldsSharedBytes` | Writes use the socket until the injector's queue is empty | It transfers until one uses the memory |
| `TestPartitionTimesCallsOutInsteadOfFailingThem` | The gateway dialed the host before that listened | The host starts first |

## The oracle of filtered approximate searches

`TestApproximateResultsDependOnlyOnTheQualifyingRows` now takes the expected ranking of a filtered query from a filter that matches every row, because having a filter became part of the ranking.
A second model read the change: the seeds and the exact comparison are the same, and the result must still not depend on which rows the filter excludes.

## A test that assumed an order which a rollback does not keep

`TestDiscardedCutsOfAnotherSetAreNotMerged` failed once in CI under the race detector: the value was "right", the discarded write, after "later" had been acknowledged.
120 seeds did not repeat that. With the discarded write forced into set 1 and the later one into set 0, seed 22 of 48 did. Set 1 keeps its log, so after its restart
a new cut covers the discarded write again. Set 0 takes appends as soon as a node of set 1 serves, which is a few milliseconds before that set's partitions report.

| Option | Verdict |
|---|---|
| A node serves only once the cuts cover what its logs held at its start | It closes this window, but not the order between two partitions of set 1, which only the discarded cuts recorded. A span or a full history would keep restarted nodes unhealthy |
| Set 1 drops what the head does not cover | Its entries are committed, and it cannot tell them from ones that await their first cut |
| **State it in the fault model** | Chosen. It needs old disks on all of set 0, the coordinators, the stores and the backup location at once, which already loses acknowledged writes |

The test now chooses the partition, and runs both cases. It still requires the old value while set 1 is cut off, and the later write at the end. It also requires the exact
value after set 1's first new cut, in a later epoch, and a later write to each set.

## Review of the last two sections and of two fixes, by a model that wrote none of them

| Change | Verdict |
|---|---|
| `old-disk` waits for a second trim | As strict: the replicas must still restore a backup. `findRequiredGeneration` can return an older backup while the first segment exists, as stated. The wait makes the precondition likely, and does not observe it |
| `TestInjectedPartitionHoldsSharedBytes` | As strict for what is promised. It still fails if a partition lets a byte pass, or if no later write uses the memory. It no longer requires that of the very first write, which nothing promises |
| `TestPartitionTimesCallsOutInsteadOfFailingThem` | As strict. Only the order of two starts changed |
| `TestDiscardedCutsOfAnotherSetAreNotMerged` | Stricter in what it asserts, and both sets are covered. But it is also a narrower promise: a write that is acknowledged before the returning set's first cut can be overwritten by a discarded one, and no test makes one now. That is outside the fault model, and docs/guarantees.md says so |
| `a0718c29`, the repeated skip | Right in its aim, with a defect. The checks pass for a peer that was never heard, so it skipped at the first tick, also a member that had returned with its entries. It now waits 20 ticks. It had no test of its own; `repeated_skip_test.go` has both cases |
| `c989e800`, the definition's generation | Right: a host samples at its applied generation. Another host's sample can be older by that host's lag, which only delays a new training. No test fails without it; `test/recall` meets the case only when publication lags |

`TestCoordinatorsWithDisksFromBeforeAReplacementCanSkipTheRemovedOne` failed once during this review. `coordinator-0` began to listen 44 ms after `skip-member` had run, which says that
such a member was not told. The test now waits until all three listen. Its assertions are unchanged. A second model read that change, and found it as strict.

## Two failures under the race detector at a load above 100

| Test | Cause | Change |
|---|---|---|
| `TestModelIsReplacedUnderLoad`: one vector was missing after the backfill | `BeginBackfill` returns before its generation is published. The test's first fetch read two or three generations earlier, in 4 of 6 runs. An edit between the two was then overwritten by the vector of the older text, which rightly did not count | It waits for the publication, and asserts the generation of each fetch. The manual now states the rule |
| `TestResponseSizeIsBounded`: no answer in 40 s | It allocates 750 MB under the race detector, and needs 3.3 s of CPU, half of it in the kernel. The process was silent for most of the 40 s; that this was starvation is inferred, not shown. The package has passed every run on a quiet machine | The store tests' limit on a hang is 2 minutes. No assertion changed |

## Review of the last section and of two changes of the Kafka tests, by a model that wrote none of them

It read the changes, and did not run the tests.

| Change | Verdict |
|---|---|
| `TestModelIsReplacedUnderLoad` | As strict, and it asserts more. The append and read that it waits for follow `BeginBackfill`, so each fetch has `begin_generation`. The old test broke the rule that a source is read after that call |
| The store tests' limit of 2 minutes | No assertion changed, but this is a longer timeout after a failure whose cause was not shown. A stall of 40 s to 2 minutes in any store test now passes |
| `25853f88`, the connector's clean stop | As strict for capture: the same commits are compared after the same kills. It also requires the file of offsets, so the restart is still one with saved offsets |
| `d62e0e75`, the model of a snapshot | Stricter: commits now fall between the reads of its tables. Each table keeps a row that no transaction changes, so the model has no snapshot of an empty table, as before |

## The record check's own calls

`aabe6249` changes four waits of the recorder in `test/recordcheck`, after it had failed on a starved machine. [record-check.md](record-check.md) has the causes.

## Review of four changes, by a model that wrote none of them

It read the changes, and did not run the tests.

| Change | Verdict |
|---|---|
| `46ca95e8`, the set-up appends of a misbehaving client | Slightly weaker. The nodes are other processes, so a pause like K311's still fails the test, and each append must still succeed once. But any stall of 300 ms in the test's process now excuses an election during that call, and under the race detector its own encoding of 8 MiB may cause one. The repetitions have no limit |
| `efed3091`, the audit's index of an entity's rows | Equivalent |
| `28dcf9f8`, the record check's planted errors | Weaker for a record without a successful read. `b0494296` requires them in every record again |
| `02ac5b3d`, login triggers | Unchanged from PostgreSQL 17 on, and skipped before |

## The set-up appends of `misbehaving-clients`, second version

The version that excused an unknown outcome only after a stall of the test's process failed in 3 of 10 concurrent runs on a starved machine, with stalls of 20 to 156 ms in that process. So one process says little about another.
`00a8c8e9` repeats the same one-off append after any unknown outcome, for at most five attempts, and reports `repeated_append_count`. The product promises no more than that. **It is weaker:** a large append that
only sometimes causes an election, as in K311, no longer fails the schedule.

Of 26 runs with either version, two failed otherwise, and neither cause is known. In one, a read got `OVERLOADED` after 2.5 s beside `stalled-http`. The other's message was not kept.

**Both versions are withdrawn.** The reviewer agreed that the second is weaker: it repeats a failed call until it passes, and nothing asserts `repeated_append_count`. The file is again as before `46ca95e8`.
So the schedule can still fail on a starved machine, with an unknown outcome of a set-up append. Nobody has shown whether starvation alone caused that failure in CI, or a remainder of K311.

## The outbox tests' stand-in for a coordinator

`TestOldDisksThatLackOnlyAnEpochAreRefused/set_0` timed out once in a full run, and in about one of 12 repeats beside other load. The stand-in reported its history only after an empty `SyncHead` had succeeded. If the leader read the archive first,
it refused that call, so it never had a witness, and answered `OUTBOX_UNAVAILABLE` instead of `HISTORY_MISMATCH`. A coordinator leader that knows its history names it in every call. The stand-in now also reports after the archive's refusal. No assertion, limit or product code changed.

Another model approved the change, and found by reading that coordinators with empty disks are in the stand-in's former position. A set of one member with an old disk then refuses appends with `OUTBOX_UNAVAILABLE`, and wrongly says that no coordinator reaches it. That is open.

## Review of the changes from `7423ba23` to `26897509`

A model that wrote none of them read each change of an existing test. Those not listed follow a signature, or only add cases or assertions. It planted bugs only where the table says so.

| Change | Verdict |
|---|---|
| `checkReporters` accepts a voter that is omitted behind a fence (K1872) | It was weaker than the new rule: it accepted a fence that had only begun. A recovery that did not wait for the fence passed the random simulations and the tests of omitted voters. It now checks the reported terms against the committed voters, and three of the simulations find that bug. Two more planted bugs fail both versions |
| `TestAnnouncementOutlastsTheGrantWindowOfASilentGateway` | It took its expected time from the function under test, and passed without the 1% for clocks. It now has the number, and fails then |
| The planted bug `K8-capture-staleness` | It no longer applied, which ended `scripts/plant-bugs`. It is repaired, and seed 1 finds it. The others apply. `scripts/plant-membership-bugs` found all four of its own |
| Kafka capture's catalog and checkpoint tests | As strict. Three planted bugs in the check of the replica identity each fail a test. The test of a table that is filled and attached now runs against PostgreSQL. Reattaching an empty partition is now allowed (K1722), so that case has a row. The checkpoint must fit for 1,000 tables instead of 150 |
| `TestConnectorWithoutNotificationsIsRefused` | Two cases now expect a wait that names the setting, instead of a stop. Neither may commit |
| `TestLoadKeepsWhatIsWrittenWhileItWaits` | The same assertions. It first repeats an append without effect until the partition has a leader, because a one-off append to a killed leader may fail |
| `DecodeSegment` in the format test and the erasure's search | As strict. The search gets every section of a segment |
| `loseBucket` in `TestSecondClusterEndsWhenItLearnsOfTheFirst` and five more | The same assertions and limits. An upload in flight had left the location not empty, which is not the case that they test |
| `TestStoppedShardIsNoSourceLag`, `TestServiceResumesUnaidedWhenTheOthersReboot` | The same assertions, after a more exact wait for the initial state |
| `TestOwnerWithManyOrLargeDocuments` | The limit is gone (K1390), so it requires the right answer for the same data |
| `TestCertificateOfARemovedNodeIsRefusedUntilItIsAddedAgain` | **Weaker, like the product:** it no longer covers gateways (K1931). `docs/security.md` says so |
| The schedule `random` runs alone (K1970) | Its limits, workload and seeds are the same. **Its conditions are easier:** no other cluster of the package loads the disk. That the disk caused its failure is not proven |
| 31 scripts left `test/knownissues`, and three statements left that of K1401 | Each id has a test, which names it or which its journal entry names. The reviewer did not undo those fixes |
