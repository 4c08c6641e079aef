# Promise check

An independent tester (a model) listed what the brief, the design and the docs promise, and checked each against a record of what clients sent and received while nodes failed.
`scripts/check-records` makes it: 14 clusters of real processes on one machine, three minutes each, at several hundred to 2,000 calls a second. Half of them have the `disk` engine.
Each checker of `test/recordcheck` must also reject a corrupted copy of its own record. [Record checks](record-check.md) has the earlier runs.

| Clusters | Faults |
|---|---|
| 2 audits | Overlapping kills, power losses, pauses and cuts; old, empty, corrupt and full disks; moves and splits of shards; bursts of reads |
| 4 | Rollbacks of every disk, restarts of a majority, and a lost backup location |
| 2 | Members that are replaced, added, removed and demoted, with faults during the change |
| 3 | The loss of one of three sites, a restart of a second one meanwhile, and cut links. These are the check of **P11**: every call and token goes to a random site |
| 3 | Splits, restarts of the whole cluster, and three impaired nodes at once |

## Results

[Format version 5](results-format-5.md) has later records, by another checker. The last run of this one was of `27e0aa51`, with seeds 701 to 714, seven clusters at once on 20 cores. **It exited with 0: no wrong answer, no lost write, and no other violation.**
It had about 1,800 faults, among them 34 losses of a site, and all 234 planted errors were rejected. A row with several checks has their sum, so one call can count more than once.
[The simulation](#the-simulation) violated P10 with three seeds whose causes are still open: a few reads failed that healthy nodes could have served.

| Promise | How it is checked | Checks | Violations |
|---|---|--:|--:|
| P1 An acknowledged event is never lost | A final scan reads the marker of every transaction | 141,376 | 0 |
| P1 Wrong disks, or a missing backup location, acknowledge nothing | Appends while they are in place | 5,847 | 0 |
| P2 All parts of a response are of its generation | Each response is compared with a model, also in a discarded branch | 704,701 | 0 |
| P3 Generations and sessions never go backwards | Each read against all earlier responses and its tokens | 928,346 | 0 |
| P4 An error names the store, and older data needs `max_staleness` | Each store error and each bounded read | 91,069 | 0 |
| P5 A lease stays readable | Reads with leases of every age. The leases are 5 to 30 s, not 60 | 250,211 | 0 |
| P6 A transaction is atomic, and applied once | The generations of its items, with retries and refusals | 175,882 | 0 |
| P7 Writes keep their order | Each write against those acknowledged before it | 173,117 | 0 |
| P8 Exact search, and that of one keyword, gives the top k | The model scores every document | 88,705 | 0 |
| P8 Approximate, keyword and hybrid searches give k valid hits | Order, bodies and the scores of vectors | 24,259 | 0 |
| P8 They repeat on every replica, with or without the cache | Leased repetitions, while indexes are trained again | 35,675 | 0 |
| The mean recall reaches the schema's | One mean for each cluster with searches, against 0.8 | 5 | 0 |
| P9 No read uses a source beyond its bound, and staleness covers it | Two sources that stall at random | 468,971 | 0 |
| P10 One impaired node or a misbehaving client fails no other read | Probes that must succeed | 16,158 | 0 |
| P12 What status reports as erased is in no file | Searches of all data directories, logs, backups and the archive, for each erased entity | 11,563 | 0 |
| P12 It is gone by `erasure_deadline`, or status names a holder | The same, with a deadline of one minute | 7,710 | 0 |
| `staleness` is an upper bound | Against the times of the acknowledgements | 147,826 | 0 |
| Unique keys and several entities | The model | 56,908 | 0 |
| Predicates and walk filters | The model. One audit has reverse hops | 66,387 | 0 |
| Pages of a walk | The model | 5,657 | 0 |
| Own documents and named vectors | The model | 17,896 | 0 |
| Invalid items fail exactly the reads that need them | Each `INVALID_ITEM`. The P2 check has the other direction | 46,272 | 0 |
| A read has the schema of its generation | Each refusal, while groups and columns are added and dropped | 39,898 | 0 |
| Streams, staged transactions and backfills | Their states, retries and visibility | 8,866 | 0 |
| No read precedes the end of an initial load | One audit starts closed | 113,660 | 0 |
| A replacement switches a group in one generation, and skips erased entities | A model of the group, beside live writes and erasures | 77,923 | 0 |
| `load --replace` shows exactly one input, of features or documents | 80 sampled ids of each input. Half of the commands get a kill within 1 s | 19,161 | 0 |
| Kafka capture shows a prefix of each partition's committed records | Tombstones and aborted transactions, while capture is killed, or paused beside its successor | 18,432 | 0 |
| Staleness covers Kafka's records and completed loads | Against the times of their commits | 35,721 | 0 |
| A named snapshot outlasts its lease | Reads after the lease's end | 10,496 | 0 |
| An export has exactly one generation | Each export's rows against the model, but for loaded and captured ones | 124 | 0 |
| A logged read can be replayed | Restores at eight random generations; the digest and the model | 191 | 0 |
| A restore has one generation's data and stream positions | A scan of the restored cluster | 16,384 | 0 |
| A token keeps to its streams and groups | Forbidden and permitted calls, and a scan for forbidden writes | 23,021 | 0 |
| A token keeps to `reads_per_second` | Every window of 10 s at each gateway | 7,590 | 0 |
| Every error is documented | Each failed read, and in the audits each failed call | 319,262 | 0 |
| The cluster recovers by itself | Service within a minute of each fault's end; one verdict for each cluster | 14 | 0 |

## Not in a record

| Promise | What checks it instead |
|---|---|
| P9 for PostgreSQL and Debezium: a generation is one commit of the database | `test/capture` and `test/kafka`, against their own models under faults. Their authors wrote them. The record's Kafka is franz-go's broker, with plain JSON |
| The promises at the full rate, and P10 under sustained overload | The fault schedules of `genpin-bench` |
| At most 2 unavailable seconds after the loss of a site, and all latencies | Not checked here |
| `genpin site rebuild`, groups of five, and changes of gateways | `test/operator`, `test/growth` and the simulation |
| The `postgres` engine and store adapters | `test/faults` and their packages' tests |
| BM25's values, the ranking of several words, and the fusion of a hybrid search | `internal/keyword` and the simulation. The record shows only that they repeat |
| `events_per_second` of a token, and the revocation of one | The simulation, without faults |
| Loads, replacements, snapshots, replay and erasure through a rollback of all disks | Not checked: their models have one history |
| Parquet and JSON input, S3, the MCP server, traces, and the Python client at several sites | Their own tests, without faults |
| Upgrades | `test/upgrade` |

## Every run

| Commit | Run | Outcome |
|---|---|---|
| `d64f3d93` | Two trial clusters for the new checks | The checker panicked on a fetch by id, which was its own error. 26 of 114 replays failed: [K1130](bugs/bug-k1130-replay-of-a-followed-source.md), fixed |
| `7680c3cc` | Seeds 601 to 614, two at once, at a load average of 60 to 210 | Exit status 1. 3 of 206 replays had another digest: [K1131](bugs/bug-k1130-replay-of-a-followed-source.md), fixed. Nothing else in 915,709 compared responses. The two audits were stopped after 50 CPU-minutes of checking each, because the model scanned all rows for each erasure. With an index, the same records pass in 5 |
| `27e0aa51` | Seeds 701 to 714 | The table above |

Another model read the changes to the existing checks. It found that a record without a successful read passed the planted errors vacuously, which is corrected.

## The simulation

Each seed ran once, and every fourth with the `disk` engine. A seed costs about 41 CPU-seconds.

| Commit | Seeds | Failures |
|---|---|---|
| `d64f3d93` | 443, from 40001 | None |
| `b0494296` | 357, from 40444 | 40545: [K1132](bugs/bug-k1132-stalled-publisher-keeps-the-leadership.md), fixed. 40656: [K1133](bugs/bug-k1133-old-state-for-a-repeated-chunk.md), fixed. Both pass at that commit with their fix. 40756: [K1134](bugs/bug-k1134-new-source-lags-after-a-failover.md), **open** |
| `27e0aa51` | 200, from 40801 | 40928: the error of K1134, **open**. 40977: [K1135](bugs/bug-k1135-read-sent-to-a-shards-former-host.md), **open** |

So the target that 1,000 new seeds pass is missed: 995 did. No failure lost data or gave a read a wrong answer.

`scripts/plant-bugs` found all 11 bugs on `efed3091`, each by seed 13 at the latest. Its first run ended after five, when a file of the shared build cache was deleted, and a second did the other six.

## Installation, upgrades and two cores

| Check | Commit | Outcome |
|---|---|---|
| The release archive and the git install, each with its demo | `7680c3cc` | Pass |
| The wheel, in a new environment, with the docs' first example | `7680c3cc` | Pass |
| The demo and its `curl` line, from a fresh clone on two cores | `d64f3d93` | Pass |
| Data of `a358601` and `1f8b8a7` opens; a rolling upgrade from `1f8b8a7` at 200 reads/s fails no read | `d64f3d93`, `27e0aa51` | Pass |
| `go test -timeout 30m ./...` from a fresh clone on two cores | See below | **Fails**, in `test/faults` |

The tests were pinned to two cores, which other work could also use. The machine has PostgreSQL 15, and lacks Kafka and the Python client's dependencies, so the tests that need those were skipped.

| Commit | Run | Failures |
|---|---|---|
| `d64f3d93` | Everything, in 54 minutes, of which the simulation took 23 | A test that needs PostgreSQL 17, and now says so. `TestPostgresReplicasRecoverFromOldAndEmptySchemas` with `OVERLOADED`, and `TestPostgresFeatureStore` with timeouts, at a load average of about 200 |
| `d64f3d93` | Those two with the same seeds, at a load average of 150 to 190 | The first again. It got two thirds of the two cores |
| `b44d1515` | Everything; stopped during the simulation | `TestSchedules/overload` with unanswered pings and timeouts, and `TestSchedules/coordinator-failover` with `OVERLOADED` |
| `27e0aa51` | `test/faults`, which got two thirds of the cores, and other work a sixth | `TestSchedules/overload` with unanswered pings and timeouts, and `TestPostgresFeatureStore` with 22 `STALENESS_EXCEEDED` beyond its bound of 1 s |

Each failure is an error that the schedule does not tolerate, and none is a wrong answer. In each, the generator was late too, by up to 9 s, so a lack of CPU is the likely cause. That is not shown: no run had two dedicated cores.
No limit, load or seed of those tests was changed.
