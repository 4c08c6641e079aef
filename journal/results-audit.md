# The audit's counts

These are from an audit of commit `8aafbad`: 8 runs with 2 minutes of overlapping faults each, every run on one virtual machine with 8 CPUs, where power loss is emulated. They varied the placement
(1 to 12 shards on a host), the engine, TLS, the outbox sets and partitions, the lease, the history budget, the dimension (16 to 300) and the initial load. One overloaded the gateways
continuously, and one was a rolling upgrade from `a358601`. They found **0 violations**.

| Promise | The audit checks that | Checked | Also tested by |
|---|---|---|---|
| P1 | A final scan of each replica finds every acknowledged write, in offset order | 338,450 writes | `TestOldDiskLosesNoAcknowledgedEntry`, `TestSimulationFindsNoViolation` |
| P2 | Each response equals the model at its generation | 1,504,324 reads | `TestReadsStayCorrectThroughFaults`, `TestFloorPassesReadInProgress` |
| P3 | No read is below its session, and no default read below an earlier response or announcement | 1,139,667 reads and announcements | `TestQuorumNeverConfirmsSupersededGeneration` |
| P4 | Bounded reads keep their bound, and a store error names a shard of the read | 205,005 reads | `TestLaggingShardFailsOrFallsBack` |
| P5 | A leased read gets its generation, and never an early `LEASE_EXPIRED` | 362,494 reads | `TestFloorPassesGenerationOneWindowAfterItsSuccessor`, `TestMoveSurvivesCrashAtEveryStep` |
| P6 | Each transaction has one generation and one receipt, or is absent | 344,250 transactions | `TestRetriesAreAppliedOnce` |
| P7 | The order of application agrees with each stream and with real time | 328,494 transactions | `TestNothingIsAcknowledgedOrReportedBeforeItsCut` |
| P8 | Each result equals a brute-force search | 1,053,203 searches | `TestSearchMatchesBruteForce`, `TestRetractionDuringMerge` |
| P9 | Staleness covers each missing commit of a simulated source, and no answer pairs a write with a source that is older than the bound. P2 covers values | 539,894 reads | With PostgreSQL: `TestEveryGenerationEqualsTheSourceAtOneCommit`, `TestEveryAnswerEqualsOneCommitUnderFaults` |
| P10 | No read fails within 5 s, beside bursts of 4,000 reads, slow receivers and one impaired node | 95,571 reads | The schedules `misbehaving-clients`, `partial-failures` and `single-faults` |
| pages | Each page continues the model's walk | 154,532 later pages | `TestPaginationMatchesModel` |
| walk filters | The filter has the values of the model's whole walk | 449,285 searches | `TestCollectorReadsWholeLargeWalk` |
| predicates | The model applies them with a separate, naive evaluator | 2,669 answers, in one run with 50 faults | `TestFilteredPagesAndValuesMatchNaiveWalk`, `TestPredicatesAgreeWithNaiveEvaluator`, `TestPredicatesAgreeWithSQL` |
| named vectors, own documents | The model pairs vectors with texts, and keeps each owner's documents apart | 819 and 1,022 answers, in one run with 48 faults | `TestModelIsReplacedUnderLoad`, `TestVectorsAndOwnDocumentsAgreeWithSQL` |
| staleness | It covers each acknowledged write that the generation lacks | 1,387,356 reads | `TestStalenessAndBlockerFollowTheHead` |
| streams | Epochs, sequence numbers and checkpoints agree with the applied writes | 10,596 states | `TestStreamEpochsAndCheckpoints` |
| staged transactions | Nothing is written or published between the first part and the receipt | 10,697, of which 83 span generations; 2,104 resumptions | `TestNoPartialGenerationIsPublished`, `TestProposalThatPublicationSkipsIsNotReleased` |
| backfills | Chunks appear in order and in time, and the model skips the same events | 36,987 chunks and states | `TestBackfillDeleteSurvivesCheckpointAndCrash` |
| backfill retries | Each retry gets the same state | 5,722 retries | `TestRetriesGetTheOriginalResultAfterLaterBackfills` |
| initial load | No read is below the opening generation | 349,152 reads | `TestInitialLoadEndsWithOpen` |
| restore | A cluster restored from an outage under load equals the model at the reported generation | 48,276 reads and states | `TestDamageGivesAnEarlierGenerationOrAnError` |
| errors | Each reason is documented and has its code | 299,210 errors | `TestInvalidRequestsNameTheField` |
| recovery | No process ends by itself, and every wait ends within a minute | 8 runs | `TestDamagedReplicaRecovers`, `TestServiceResumesUnaidedWhenTheOthersReboot` |

| Fault | Injected |
|---|---|
| Power loss of a node; of all nodes | 57; 23 |
| Shutdown; pause; upgrade of a node | 57; 57; 20 |
| Network cut: both ways, one way, partial; around a deposed coordinator | 58, 122, 56; 10 |
| Slow network; silent client connections | 54; 30 |
| Empty, old, corrupt disk | 35, 37, 40 |
| Full or nearly full disk; stalled fsync | 83; 86 |
| Lost Raft member; restart of another beside it, with its own, an old or an empty disk | 37; 21, 13, 10 |
| Slow apply; failpoint; wall-clock step | 17; 32; 58 |
| Shard move | 518 |

## On several machines

One more run of the same code, with **0 violations**, had its servers on five virtual machines with 4 cores each, TLS, and an S3 test server for the backups. It checked 742,711 reads and 70,281 acknowledged writes.
In 270 seconds, machines lost power and their unsynced writes 23 times, three times all at once, and five came back with an empty or old disk. There were also 12 network partitions, 65 kills, shutdowns or pauses
of a process, 4 steps of a real clock and 80 shard moves. P10, the restore and the upgrade were audited only on one machine.
