# The independent audit

## Problem

`genpin-bench` checks answers too, but it shares the Go client and its authors' assumptions with the servers. The audit's recorder and checker were written
from the promises and the user documentation, and were pushed (9895311) before their author read the servers or the client. The author is a model, like those of the code.

## Design

- **Receipts give the order, markers check it.** Every write has a key that nothing else writes. Its `written_generation` in the final scan shows whether a write
  with an unknown outcome was applied, and when a backfill chunk became visible. No search over orders is needed, so the model is a plain map.
- **One-off appends move to new keys after a timeout**, because such a write has no known position inside its generation.
- **Vectors are integers with a norm of 1,024 or 2,048.** Inner products and cosines are then exact in float32 in any order, so scores are compared without a tolerance.
  Variants of 24 prototypes give ties at rank k in 59% of the searches, and differences below the resolution of int8.
- **Each replica is scanned alone at the end**, since a gateway hides a wrong replica that it does not choose.
- **Checking time.** 155,460 reads took about 110 s with the documents in a map and one core. An array, with the score tested before the filters, and a range of
  generations for each of 4 cores took 29 s (71 s of CPU). The two changes were not timed apart, and the machine was busy.

## Does it detect faults?

The checker's tests reject a fixed history for each promise. To test the recorder and the faults as well, the servers were built with one deliberate bug each,
and audited for 70 s with about 100 faults.

| Bug | Violations |
|---|---|
| Raft members skip recovery | P1 2, P2 40, P6 2, P8 9 |
| The log is not synced | P3 1,593, P5 13, and no recovery |
| The floor rises after 90% of a lease | P5 2,227 |
| No tombstone for an absent key during a backfill | P2 3,693, P8 2,873 |
| The int8 bound has no radius | P8 4,073 |
| Checkpoints are not deduplicated | streams 129 |
| The gateway trusts a leader without a quorum | **none** |

The last one needs a gateway that hears only a deposed leader which has not noticed yet. A fault that builds this was added (611188d). It then found the bug in one of
three runs of 150 s (P3 34). `TestQuorumNeverConfirmsSupersededGeneration` is the stronger test of that rule.

## Faults found

| Fault | Found by | Fix |
|---|---|---|
| A Raft member that had lost its oldest log segment took that for trimming. It served on, and an empty member that chose it as its source never finished copying. | Seed 403, one run in 33 | 07e3deb: opening the log checks the oldest position that the index refers to. |
| A request without transactions had no number, so a delayed attempt replaced a later, acknowledged checkpoint. Change capture would then find its slot ahead of the saved position, and refuse to start. | Reading; the audit now reproduces it | da6c24c: `checkpoint_sequence`. An empty transaction would have needed no new field, but `next_sequence` would no longer count source transactions. |
| The gateway read a replica's durable generation and its schema in two calls. After a restart from an old disk between them, it refused valid groups. | Reading | 990812f |
| A failed schema fetch gave `STORE_UNAVAILABLE` without a store, against P4. | Reading | 990812f |
| Direct streams ignored `grpc.WaitForReady`, which Raft links and the conformance suite pass. | A store test that failed sometimes | a4994d8 |

The 32 other runs on virtual machines checked 4.2 million reads under about 6,700 faults, and found no wrong answer.

Reading found no mismatch in the handling of Raft's asynchronous writes, the fsyncs of files and directories, the confirmation quorum, retention, trimming against
backups, backfill tombstones, the document cache, or capture's use of commit and keepalive positions. This was checked against the libraries' known contracts; the second
audit, below, used their sources. The vector kernels, the memory engine's internals and the `postgres` engine were not read.

Two changes to tests were reviewed. The slow-client test now counts executed reads in the gateway instead of queries in the stores, with the same bound, which is as strict.
The same commit had halved the pagination test's seeds; they are restored. Closing direct streams in `Dialer.Close` changed no test.

## The second audit

A second reader, also a model that wrote none of the code, fixed the two faults that the first had left open, and read the code against the sources of what it relies on.

| Fault | Fix | Test |
|---|---|---|
| Nothing scrubbed old Raft entries. A flipped bit before the last snapshot was found only by a read, possibly the copy for a second member that had lost its disk. | f042e17 | `TestScrubRepairsUnreadEntryBeforeItIsTheLastCopy` |
| `StageBackfillChunk` returned `BACKFILL_ENDED` for a staged chunk if the next backfill began before it answered. | 09d7cc0: the response is built from the records of the decision. | `TestStagedChunkIsAcknowledgedAfterTheNextBackfillBegins` |
| `EndBackfill` and a retried chunk returned `BACKFILL_ENDED` for a finished backfill once the next had begun, because only the latest was recorded. | The cut that ends a backfill carries its final state, and the sequencer keeps the last 64 of each store in its snapshot. Keeping them in every cut would have repeated them 100 times a second. Both fields are additions to format 1. | `TestRetriesGetTheOriginalResultAfterLaterBackfills` |
| With `create_dir`, which the default `backup_url` has, fileblob creates the bucket's directory, and nothing synced its parent. Found by reading; no loss was observed. | 782647b | `TestFileDriverSyncsEveryDirectoryThatGotAnEntry` |

### The scrub

Each member reads 448 KiB of its retained log a second, in a cycle, and ends its incarnation at a bad checksum or `EIO`; the existing repair does the rest.
A step took 0.47 ms from the page cache, which is 0.05% of a core for each group.
Verifying the log at every start would instead add a read of all retained entries to each restart, and find nothing on a member that never restarts.

- **It pauses while a peer is disconnected.** A repair discards the log and waits for all peers, so it would turn a harmless old bit and one stopped peer into an outage.
- **A group of one is not scrubbed.** It has no repair, and the process would exit for an entry that will probably be trimmed unread.
- It shortens the exposure without ending it. At high write rates the log is trimmed faster than it is scrubbed, and trimming bounds the exposure.

### What was read

| Code | Against | Result |
|---|---|---|
| `replication`: `member*.go`, `memory_log.go`, `read_index.go`, `election.go`, `link.go` | raft v3.7.0: the asynchronous part of `doc.go`, `rawnode.go`, `read_only.go`, `send` and `MsgReadIndex` in `raft.go` | No mismatch. Append and vote responses are in `MsgStorageAppend.Responses`, and leave only after all earlier writes. Raft answers a group of one before it has committed in its term, and `sendReadRequest` guards that. No read uses a leader lease, so a transfer cannot make one stale. |
| `wal`, Raft and store checkpoints, the identity file | POSIX's rules; Pebble's `vfs` | No mismatch: file sync, rename, directory sync, in that order. A replayed tail is synced before it is reported. |
| `store/backup` | gocloud v0.49.0: `fileblob.go`, `NewWriter` | The fault above. fileblob never syncs. It writes unbuffered to the file that `BeforeWrite` exposes, and creates that at once when a content type is given, so the empty marker is synced too. |
| `store/mvcc/pebble{,_key,_read}.go` | Pebble v2: the rules for `Split` and `SeekPrefixGE`, and `DisableWAL` in `db.go` | No mismatch. The directory is deleted at every open, so nothing depends on Pebble's durability. `Split` is consistent with the bytewise order because keys carry their length. |
| One-off `Append`: `client`, `outbox/route.go`, the Python client | gRPC's `shouldRetry` | Never applied twice. gRPC repeats a call only if no stream was created or the server reported it unprocessed, and no retry policy is set. The outbox repeats only after `NOT_LEADER`, which no step after the proposal can return. The Python client has no one-off append. |
| Flow control: `StreamAppends`, Raft links, `direct` | The code only | Every sender that can block has its own goroutine and a bounded queue. |
| `capture`: `decoder.go`, `follow.go`, `snapshot.go`, `writer.go` | pglogrepl's parser and status updates; PostgreSQL's `proto.c` and the keepalives of `walsender.c` | No mismatch in old tuples, identity flags, unchanged TOAST values or keepalive positions. |
| `vector`: `quantize.go`, `pruning.go`, `sketch.go`, `anchors.go`, `selection.go`, `collector.go` | The inequalities, derived again, with rounding, underflow and saturation | No row of the top k can be skipped. No test required clusters at extreme norms; `TestPruningIsExactAtTheLimitsOfFloat32` now does. A larger run of it, 18,000 queries in 96 dimensions, agreed with brute force. With inner products and norms of 2^-99, training finds no cluster, so nothing is pruned. The assembly kernels were not read. |

### Changes to the fault tests

Both followed failures on two cores, and both change a limit or a workload, so they were reviewed.

- **1b5d0c7** raises `max_staleness` from 1 s to 1 minute, and lets `slow-store` accept `STALENESS_EXCEEDED` outside its fault. The errors were correct under P4, and every answer is
  still checked. It does weaken the tests: `go test` no longer notices a publication pause of a few seconds. Only a run of the schedules with their own bounds does. 36de1db reverts it; see [the schedules' journal](fault-schedules.md#the-staleness-bound-of-the-tests).
- **5ced596** throttles to no spare rate until the store has fallen behind, which makes `slow-store` stricter. Its smaller load on small machines changes no assertion, but gives races there fewer chances.

### The repeated runs

All 16 runs after these fixes passed, with 1.9 million reads and 2,691 faults, and none was repeated. Those at `5acf7e7` were short for lack of time.

## The third audit

A third reader, again a model that wrote none of the code, read every change to the servers since 858f5eb; the clients had none. It found no fault that gives a wrong answer or loses data.
It did find one in the audit.

### The audit did not test pruning

Servers with one deliberate bug each were audited for 70 s, with 12,000 documents and about 65 faults.

| Bug | Violations before ca2f8b9 | After |
|---|---|---|
| The sketch bound has no radius | **none** in 49,938 searches | P8 603 |
| The group bound has no term across the anchor | **none** in 47,566 searches | P8 1,600 |
| A history segment is skipped 20 generations early | not run | P8 197 |
| A read that ran beside its confirmation is released although that named a later generation | P3 5, P4 5 | not run |
| Such a read is released before its generation is published | P3 1, P4 1, P5 6 | not run |
| Ended backfills are forgotten | not checked before 82376d5 | backfill retries 444 |

Every vector differed from a prototype only in four small components, so the first cluster that a search scanned held its whole answer, and skipping all others was right.
Half of the vectors now also have components exchanged, which keeps the norm and the exact scores. Ties at rank k fell from about 75% of the searches to 43%.
A shard below 2,048 documents is not clustered at all, which the default of 3,000 in two shards was; the default is now 12,000.

### What was read

| Change | Why it is safe |
|---|---|
| Publication skips a replica after 8 ms | It changes who has a generation, never its contents. The median replica is always awaited, a replica refuses a generation that it lacks, and the outbox is trimmed only below backups. If the one replica that has a published generation fails, reads get `STORE_LAGGING` until its sibling has applied it. |
| Deferred commit notices | Only an append without entries is deferred, and it keeps its position in its lane. Raft tolerates any delay of a message, and heartbeats carry the commit index. A follower that applies later starts its retention clock later, which lengthens leases. |
| Ticks on a timerfd, and a leader's ticks in batches | No read or vote depends on a tick for safety. Missed ticks are dropped as before. An edge that comes during the callback stays pending in Go's poller, and rearming replaces an undelivered one with a later one. |
| The Raft entry cache holds 1,024 entries | Only written entries are evicted. |
| Retries of ended backfills | The history is derived from the cuts, is in the snapshot, and is read after a linearizable read of the head. A backfill that ended under older code has no entry, and its retries are refused as before. |
| Document cache collection and index | A body is compared with its id and generation on every hit, so a collision or a wrong collection is only a miss. Segments are never modified. |
| Confirming beside the fan-out on loopback | The rule of release is unchanged: confirmed generation <= executed generation <= published generation. |
| Deferred wake-ups in `Submit` | The flag is set only if the alarm is due within one round, and is cleared with the inbox under one mutex. A read's confirmation is still sent after it arrives. |
| Uncopied frames | Header and body are written under one mutex, and the buffer is freed after the write. A backlog is a copy. |
| Vector segments, group residuals in a byte, one-bit sketches | The bounds were derived again with float32 rounding, underflow and overflow. Residuals and alignments round up, and the same decoded residual scales both. Slots and payloads are freed only after the searches of the older view have ended. The assembly was compared by its results, not read. |
| Admission window, pacing and choice of replica | They decide when and where a query is sent, or refuse a read with `OVERLOADED`; never its generation. The choice by latency would have left a replica unused after one slow answer; this review pointed that out, and its estimate now decays. |
| Reused search results | They are released after the response has been encoded. |

### What else was run

- **Vector search against brute force.** 400 random indexes on all three kernel sets: 1 to 4,096 dimensions, norms from 2^-58 to 2^97, residuals that a sketch holds exactly or that lie
  along one direction, full, minor and background merges, and changing anchors. All 80,278 queries agreed, 74,656 of them on a clustered index. The audit's shards are too small for a young segment; this covers it.
- **Data of 858f5eb.** A cluster with two outbox sets started on 858f5eb under the audit's load, and moved to bafc2e0 once node by node in random order and once after killing all nodes.
  Neither history had a violation, in 177,947 and 189,276 reads. The older binary refuses a cluster file with `backfill_events_per_second`, so set that only after the upgrade.
- **The race detector.** Servers of bafc2e0 built with `-race` passed 150 s with 163 faults.

### Changes to the fault tests

- **36de1db is at least as strict as the tests before 1b5d0c7.** The overrides and the tolerated errors are the same, except that `coordinator-failover` and `random` no longer get a minute of
  `max_staleness`, which is stricter. The lighter load below 10 CPUs comes from 5ced596, and remains.
- **9d2bde6 is stricter.** It adds a step that fails unless a read reports the full staleness, and so holds the throttle longer. It removes no step, and changes no bound, load or seed.
- **No other commit since 858f5eb loosens one.** Three changed an expectation along with documented behaviour. `TestBackfillResumesAcrossFailover` expects a refusal for an unstaged chunk
  instead of a staged one, which `TestRetriesGetTheOriginalResultAfterLaterBackfills` now requires to succeed. `TestTrailingReplicaLeavesAndRejoinsTheInSyncSet` asserts both limits.
  The gateway's tests switch local speculation off in their "before" mode, so that both modes are still tested. The schedules follow the product's default `cut_interval`, now 15 ms.
- **One limit of a unit test rose.** 4554f19 changed the window to three times the normal latency, and with it the bound of `TestBurstWaitsAtTheGatewayAndNotAtTheStores` from 11 to 13 ms.
  That test simulates the controller, injects no fault, and was added after 858f5eb. Its assertions that no read is refused or left queued are unchanged.
- This audit's own changes to `test/audit` add calls and vectors. They followed no failure of the system.

### The final runs

All 25 runs of 10ed2e8, then the last change to the servers, passed, and none was repeated; aa0e9d5 has the figures. So did all 14 runs of
bafc2e0, ca2f8b9 and 1eb3bea, which those figures omit. The checker's tests rejected all 53 histories that break a promise. On five machines, a disk was
wiped or rolled back only while the status showed every Raft member recovered, as the fault model requires.

## The audit of c7ce7ca

c7ce7ca exempts reads that were received before an overload began from the short cap on a client's queue. A model that did not write it read the change and repeated the audit.

| Question | Finding |
|---|---|
| A wrong answer? | No. `receivedAt` is used only to choose the cap. Confirmations, deadlines and generations use the same times as before. |
| Unbounded memory? | No. Exempt reads are still limited to 32,768 in a queue, and to 65,536 and 256 MiB on a gateway. The limit on unsent results is unchanged. |
| A queue that is never refused? | No. `overloadedSince` is set only when an overload begins, so every later message is capped or refused until it ends. Exempt reads end at their deadline at the latest. |
| Was the failing test changed? | No. Neither `TestDeadShardFailsOnlyItsReads` nor its fixture changed. Two other call sites in tests follow the new signatures. |

The exemption is per message, and starts when the gateway takes the message from the stream. The later messages of a burst can therefore still be refused.

`TestOverloadRefusesOnlyReadsThatArrivedDuringIt` has a gap. Its burst has a `receivedAt` of 0, which is also the initial `overloadedSince`. With the assignment
`d.overloadedSince = now` removed, which restores the bug, all 21 tests of the `executor` package pass. A burst with a positive `receivedAt` should close the gap. f220c00 gives it one.

All 17 runs passed, with 2,717,265 reads, 962,974 acknowledged writes and 3,380 faults, and none was repeated; 3aaf5a3 has the figures.
The 16 local runs had the settings of the audit of aad6cd5. On five machines, the first start of the servers lacked `--insecure` and was refused, before any recording.
The status showed no recovering member before any of the 6 empty or old disks. Those servers logged one error, 0.3 s after a restart of all nodes: `outbox-4` asked
`outbox-1` for a generation above that node's head, and returned `OUTBOX_UNAVAILABLE` to its subscriber.

Only 8 reads got `OVERLOADED`. So these runs show that the change broke nothing else, but they hardly exercise it.

## The audit of a6b3421

a6b3421 moves the overdue reads of a silent shard out of the admission window after 31 ms instead of 250 ms. A model that did not write it read the change and repeated the audit.
The findings in the table come from reading; none was reproduced.

| Question | Finding |
|---|---|
| A wrong answer? | No. A slot only decides what the window counts. `FallBack` is now also called earlier with `available` 0, and refuses it: generation 0 has no known staleness. |
| Unbounded memory or load? | No. A gateway still executes at most its window, up to 4,096 reads, and 2,048 more. A silence of 31 ms now suffices to reach that, so a shard can resume from a short pause with up to 2,048 more reads from each gateway. |
| Does silence fail a read before 250 ms? | No. `handleOverdueReads` fails a read under the same condition as before. |
| Can a read fail that did not before? | Yes, in two cases, both only while 2,048 reads wait, and both with an error that P4 allows. See below. |
| Was a test changed? | No. One was added. |

- The 2,048 slots are shared by all shards, and the 250 ms of retries in `continueBatch` need one. A silent shard can now fill them before 250 ms. A read whose
  own shard refuses it or disconnects on every replica during that time then fails without those retries.
- The slots can be full at 250 ms, so the excess fails then. Before, they only began to fill at 250 ms, by one window for each timeout. A pause slightly above 250 ms can therefore fail more reads.

The fix is complete only while the slots last: up to about 8,000 reads a second to the silent shard from one gateway. Above that, the excess fills the window again and delays other reads until 250 ms.
During that time the excess waits, although [the limits](../docs/limits.md#reads) say that it fails at once.

All 17 runs passed, with 3,062,737 reads, 1,075,211 acknowledged writes and 3,313 faults, and none was repeated; [the guarantees](../docs/testing.md#the-audit) have the figures.
The 16 local runs had the settings of the audit of c7ce7ca. On five machines, both replicas of the feature shard were paused together for 7 s, and three partitions separated
both replicas of a shard from a gateway. The status showed no recovering member before any of the 6 empty or old disks, and those servers logged no warning or error.

The audit has too few concurrent readers to fill the window or the 2,048 slots, and only 6 reads got `OVERLOADED`. So these runs check the answers of reads that leave the window early, but not the gain or the two cases above.

## The audit of hosts, staged transactions and the new gateway

Since a358601 the stores became hosts of many shards, walks moved into them, and the gateway was rewritten. Shard moves, staged transactions, sources, Raft pairing,
the archive and both clients' transports are new. The audit was extended by someone who wrote none of that.

### What was added

| Subject | How it is made decidable |
|---|---|
| Staged transactions | Every part changes shared keys, and the first has the marker. The marker's `written_generation` and the receipt bound the span, so any published generation between them is a violation, whether or not a read touched a part. 13 MiB of padding makes a span, and is left out of the history |
| Sources | A simulated source records the time of each commit, and its follower stalls for up to 3 s between reading and appending. Sources come and go, because one that is always there fails every tight `max_staleness` and so hides the fallback |
| P10 | Under overlapping faults no particular read has to succeed. So it is a phase of its own after the load: one impaired node at a time, for longer than a read's timeout, beside two clients that send 4,000 reads at once and take results late |
| Moves | Random moves, drains and rebalances run beside all other faults. They also give walks random splits. The final scan can no longer name a shard's replicas, so it stops each host in turn, which for two replicas is the same |
| A lost member | It stays away for 8 s by power loss, pause, isolation or an empty disk. Another then restarts, perhaps with a disk from before the pairing, and must recover without it |
| Restore | Killing the cluster for good would leave its last writes without a generation. Instead the backup location is copied during an outage, the cluster goes on, and a second one is restored from the copy |
| Upgrade | A launcher runs one link for each node, so a fault's restart cannot upgrade a node out of order. Upgrades alternate with episodes |
| Python | A subprocess converts its results back to responses. They have no `written_generation`, but every item has its writer's marker |

An unexpected fact: the items of a span have the `written_generation` of the unpublished generation that delivered them. That is now in the guarantees.

### Does it detect the new faults?

The checker's tests have 13 new violating histories. Five servers were also built with a defect each, and audited for 5 to 25 s with seed 1900:

| Defect | Violations |
|---|---|
| The coordinator publishes inside a span | 3 of 34 staged transactions; 36 of P2, 14 of P6 |
| Staleness ignores sources | 3,215 of 4,167 of P9 |
| A walk reads an absent shard from another one | 1,277 of P2, 252 of pages |
| The gateway uses only a shard's first replica | 124 of 3,015 of P10 |
| A guarantor's report never suffices | Recovery |

### Faults found

1. **A read on a lease got an older generation (P5).** Seeds 1810 and 1850, 4 reads. A gateway without confirmations trusts a lease above the generation that it knows,
   and `predictGeneration`, which is meant for default reads, replaced it. Reading that code had not found it. The gateway's simulation found it at the same time; 709bed4 fixes it.
2. **Half of a staged transaction could be read (P6).** Found by reading, and in no run. A deposed leader announces its proposal before Raft refuses it, and does not know that its successor
   holds a span. A speculative read at that proposal was released once publication had passed it, which was right while every generation was complete. 559c756 releases a default read only at a
   generation that was announced as published.
3. **A backfill overwrote half of a staged transaction (P6, backfills).** Seed 1816, 78 reads, and the restored cluster too. `BeginBackfill` got generation 5257, inside a span from 5255 to 5259.
   The backfill therefore skipped the keys of the later parts, and overwrote those of the earlier ones, although the receipt was above `begin_generation`. Only cuts knew about spans; commands made their own generations.
   Making only `BeginBackfill` wait would have left `OpenCluster` naming a partial generation, so every command now waits for the end of a span. It took a key that both wrote, so the checker now rejects such a `begin_generation` by itself.

Seeds 1851 and 1852 failed for mistakes in the new restore step of the audit: it parsed the command's log, and sent a token without TLS.

### What was read

The gateway's `selection`, `loop`, `fanout`, `read`, `confirmation` and driver; a host's per-shard checks, followers and placement; spans in the partition, the sequencer and the coordinator;
source freshness; moves; pairing and recovery; the archiver and the restore. `Pin.TrustLease` is sound because a restored cluster has another `cluster_id`, and so refuses old tokens.

### Changes to the fault tests

| Change | Verdict |
|---|---|
| The gateway's fault tests lost their two confirmation modes | As strict: one mode exists, and the assertions are unchanged. The dead shard gets 2,560 reads instead of 2,548 |
| 18 tests of the old executor were removed | Strictness was lost until ad27f93. Its simulation of the real loop now has each property that is not about a removed mechanism, including the refusal of excess waiting reads |
| The simulated overload lost its cases at 30,000 reads a second | Weaker. Restored; all three pass |
| Overload is detected after 1 s instead of 0.3 s, and the simulation's times moved with it; 6 messages a round trip instead of 4 | They follow two deliberate changes of the gateway. Weaker in that a queue can grow for longer; not restored |
| Beside a burst, another client's bound includes one window of permits | Weaker at a round trip of 40 ms: 235 instead of 170 ms, with 203 measured. Not restored, because the gateway would have to change. Nor does any test bound the execution time under overload to 100 ms any more |
| The simulated deposed leader reports its true staleness instead of 0 | The test was wrong: a real one derives staleness from linearizable reads of the head |
| `overload` became three scenarios of 10 s instead of one of 20 s | Weaker for slow growth. Restored to 20 s each |
| `test/faults` runs on hosts, and three schedules also with a process for each shard | Accepted: one shard is the same code path, and the audit runs that shape too. It no longer ignores `OVERLOADED`, which is stricter |
| The Raft simulation draws a silence timeout and impairments | Stricter. A seed gives another run, but the limits and the old invariants are the same |
| `test/growth` gives the added replica its predecessor's shards | As strict |
| The client's balance test was split in two | As strict: the same shares, and recovery within 1% instead of 10% |
| Capture's stalled copy waits for staged parts instead of saved transactions | As strict, for the new mechanism |
| A store test waits for every shard's restore instead of one | As strict: it now establishes its precondition |
| A directory of another shard is no longer refused | Follows the design; one of another cluster, store or role still is |

### The runs

Before the last fix, seeds 1801 to 1823 and 1850 to 1853 ran on the code of their time, each once. Seeds 1810 and 1850 found fault 1, and 1816 and 1823 fault 3; both of those had 12 shards on a host and a span every 4 s.
The others passed, apart from the two mistakes above. Seeds 1824, 1825 and 1854 passed on 056175f.

The final audit ran on d5c2c47, at a load average of up to 300 on 32 CPUs: seeds 1827 to 1833, 1837 and 1855, each once, with no violation. [The guarantees](../docs/testing.md#the-audit) have the counts.
Later changes of `loop/attempt.go`, `read_service.go` and the Go client's `Append` were read, and then audited on dc97962, which also changes the limit of unsent results: seeds 2001 and 2002, 60 s each, had 250,520 reads, 195 faults and no violation. No run was on several machines, so the only real power losses are those of the earlier audits, on the code of a6b3421 and before.

## The audit on several machines, and the search for rare test failures

Since 0c1f284, copies can be resumed and skip unchanged items, bulk streams and the archive are compressed, a follower writes the archive, and the gateway paces and refuses differently.
Someone who wrote none of that read each change of behaviour, extended the audit, and ran it. That reader did write the Go client's urgent hedge and the two fixes of servers below.

### What was added

| Subject | How |
|---|---|
| The clients' producers | The Go client stages and commits; the Python client appends, stages and commits. Each must obtain every receipt by itself. With a short timeout Python would open its stream again, and its own delayed attempt could fence it |
| Resumed transactions | Every part has the marker as its `resume_position`, and half of the parts are followed by a new epoch |
| Wide vectors | The 16 exact components are spread over any dimension. The wide kernels run, but the vectors are sparse |
| Sustained overload | `--burst-interval 0` |
| `audit external` | It moves shards, waits until every replica is in sync, and repeats the final scan while each machine's stores are stopped in turn |

### The runs on several machines

Five virtual machines with 4 cores ran 2 outbox sets, 3 coordinators, 3 gateways and 12 hosts with TLS. A sixth ran the clients and an S3 server (`gofakes3`), which never failed. A power loss killed a machine's processes
and dropped its unsynced writes. Meanwhile each machine killed, stopped or paused one of its processes about every 18 s. A disk was emptied or rolled back only if the status showed all other Raft members as recovered,
and an old disk needs an earlier copy, so half of the attempts became plain power losses.

| Commit, seed, engine | Reads | Acknowledged writes | Power losses of a machine; of those, all five at once | Empty; old disks | Partitions | Process faults | Shard moves | Violations |
|---|---|---|---|---|---|---|---|---|
| 38ac99d, 2201, memory | 691,284 | 68,556 | 15; 2 times | 2; 0 | 15 | 61 | 91 | 0 |
| e5da7eb, 2202, pebble | 519,302 | 67,946 | 29; 4 times | 0; 3 | 12 | 66 | 57 | 0 |
| 90a95db, the final code, 2203, memory | 742,711 | 70,281 | 23; 3 times | 1; 4 | 12 | 65 | 80 | 0 |

In the first run my script lost the processes' exit codes, so only the logs, which had no panic and no error, rule out a crash. Checking a history took longer than recording it, because every search scans every marker document.

On one machine, seeds 2101 (sustained overload), 2102 (upgrade from a358601), 2103 (pebble, 300 dimensions) and 2104 (initial load) passed on the code of their time, each once.

**Seed 2105 failed.** A leader with a nearly full disk answered `DISK_FULL` during the 0.3 to 0.7 s of its handover, although a healthy peer existed, and the Python client passed that to its caller. Nothing was applied or lost, but the API
documents that error for the case that no node with space can lead. Earlier audits had counted it as a documented reason, and the Go producer retries it. Since 90a95db the leader answers `NOT_LEADER` while it hears a peer that is not impaired. The audit's Python
producer also repeats an append after `DISK_FULL`, because the peers can be down; nobody else has reviewed that.

The final audit ran on 90a95db: seeds 2301 to 2308, each once, with no violation, and no `DISK_FULL` in 41 faults of a nearly full disk. [The guarantees](../docs/testing.md#the-audit) have the counts.

### Rare failures of tests

One loop ran all tests, with and without the race detector, at a low priority on a busy machine, and the cheap packages ten times.

| Failure | Cause | Change |
|---|---|---|
| `TestIsolatedLeaderNeitherCommitsNorConfirms` | Test: [a member had not recovered yet](raft-recovery.md#a-member-that-has-never-served) | The fixture waits |
| `TestPromisesHoldUnderFaults`, two violations of P10 | Probably the product: [no hedge was left for a read that was about to time out](client-hedging.md). The history was lost, and the failure did not recur in 6 attempts before the change, or after it | A second budget in both clients |
| `TestClientThatStopsReadingIsRefusedAlone`, 3 of 10 | Product: 8b7c3b8 let one caller count for all of a gateway's unsent results, so a stalled stream lost its connection. I had accepted the matching change of its unit test | The cap and that test are restored |
| `TestStalenessCoversAStoppedSource` | Test: the source could be stopped before its first report | It reports first |
| `TestLogKeepsWhatIsNotArchivedOrNotDelivered`, 1 of 10 | Test: the archiver created a directory between the removal of a link and its replacement | An atomic rename |
| `TestPowerLossKeepsSyncedRecords`, a data race | Test: its counter of file operations, since segments are read in parallel | An atomic counter |
| `TestDocumentationListsEveryLimit` | An edit of `docs/limits.md` | Reworded |

### Changes to the fault tests by others

| Change | Verdict |
|---|---|
| The simulated overload has its bounds on execution time and on a burst's neighbour again, and settles sooner | Stricter |
| Overload at twice the capacity is refused after 601 ms, at three times after 301 ms | Stricter than the 1,001 ms of 0c1f284. It was 301 ms in between, which refused reads after brief stalls |
| `TestOverloadIsNotAmplified` measures the balance among the reads that were sent | As strict; the bound on amplification is the same |
| `TestBackfillDoesNotBeginInsideASpan` and `TestRestoreStopsBeforeAPartialTransaction` stage more | As strict: spans are shorter and archive segments larger, so each needs that for its precondition |
| Capture's tests of compared types | Stricter: more pairs are refused, and every pair is compared with SQL |

### What was read

Resumed copies with skipped puts: a row that was staged with a new value and then returns to its stored one is right only because the replay's puts are never skipped. A restore drops resume positions. The archiver's list of
segments is copied before it gets one that is still being uploaded. `removeText` overwrites a copy of a stored body. None of these was wrong.

### Layout

Handwritten field numbers outside `storewire` are now in `internal/wire/fieldnumber`, whose test compares them with the descriptors; generating them would have added hundreds of unused constants. The encoders themselves stay with
their packages, and the benchmark's checker keeps its own numbers, to stay independent. In the servers' identifiers `history` means a cluster's lineage, and old versions are `superseded`, except where a name mirrors the cluster file or a
protocol. `slot` and `session` have their PostgreSQL meanings only in the two packages that talk to it, and `cut` names only the sequencer's record, apart from the fault schedules' `cut` of links.

## Open

- The scrub does not know whether a connected peer is still recovering. Damage found then is a second lost disk, as the fault model says.
- The audit's vectors have only 16 components that are not 0, and its shards never get a young segment. Only the index's own tests and the benchmarks' checker cover more.
