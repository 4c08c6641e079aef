# Simulating the whole cluster

## Problem

Only real processes tested the roles together. CI took 25 to 32 minutes, the fault tests failed on a busy machine, and a failure could not be repeated.
A prototype had run 14 real nodes in a `testing/synctest` bubble, but only on a patched runtime, and one of its six seeds did not replay.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where the seams are | `node.Options` (network, file system, process), `client.Options.Dial`, and a `supervisor.Platform` under the supervisor. So the benchmark and the audit run unchanged | Scenarios rewritten in Go: each would have needed a proof that it is as strict |
| The bucket | A driver of `gocloud.dev/blob`, with one URL for each process | A field in `node.Options`: 14 call sites take only `backup_url` |
| The clock | `wait.UseSimulatedTime` for the whole process. A context names the simulated process, whose sleeps have their own phase and stop in a pause | A clock in `node.Options`: package `time` is simulated already, and 25 call sites would have changed |
| Isolation | Each scenario runs in a child process with `GOMAXPROCS=1` | Bubbles in one process: pooled channels cannot cross bubbles, and a node's panic would end every test |
| Killing a node | Its sockets close, the bucket refuses it, and the machine goes on with a copy of its disk. Its goroutines then shut down unobserved | Errors from its disk: a node may panic on those |
| The disk | About 500 lines of our own | Pebble's `MemFS` copies a whole file in each `Sync`, lists in random order, and can keep half of a rename |
| Locks across I/O | `wait.Mutex`: a `sync.Mutex` in production, a queue on a `sync.Cond` in the simulation | The queue everywhere, as in the first version: it hands the lock over in order, which would make a convoy on the append path. Patching the runtime: plain `go test` would hang |

A temporary patch of the runtime printed each `sync.Mutex` that was held while its goroutine parked. That listed most of them in two runs. Sixteen became `wait.Mutex`,
and two `Close` methods now release their lock first. The last one, `leaderMutex`, showed only with delays between sites, when a proposal waits for room.
Locks in `crypto/tls`, `net/http` and `gocloud.dev` are held across waits too, but have not stopped the clock so far. A watchdog outside the bubble reports one by its stack.

**One injector.** `internal/injector` now holds all that is done to processes and disks. The YAML schedules and the audit's random schedule only decide what comes when.
Deleting the second was rejected: the YAML runner recovers the whole cluster after each round of at most three scenarios, while the audit's domains overlap freely, at about one fault a second.

## Exact replay

`test/simulation/runtime.patch` seeds `rand`, `select`, timers and `crypto/rand`, and ends preemption by time. The garbage collector runs once a simulated second, while every goroutine waits.

| State of the patch | Seeds that replayed |
|---|--:|
| The prototype's, with goroutines outside the bubble kept out of `runnext` | 0 of 13 |
| Maps hash no addresses, and `Mutex.Unlock` yields at random | 4 of 8 |
| `select` arms its timers in poll order | 28 of 28 |

To find the last cause, a debugging patch logged the stack of every draw from the seeded generator, and the first difference named it. `select` visits its channels in the order of their addresses,
and that decided the order of two timers in the heap.

A seed then repeated, but only with the same executable: protobuf derives the whitespace of JSON from a hash of that. The exact build now turns this off, and two different executables gave the same trace.

Without any preemption, three of 18 seeds spun until the kernel killed them for their memory. gRPC retries at once while a transport's writer has failed and its reader has not yet noticed.
The random yield ends that, and explores more interleavings. An injected partition could also block that reader for good, so a write error now waits for the partition too.

## Old tests and their replacements

`scheduletest.Run` is the former `runSchedule`, with the same profile, durations, overrides, required figures and assertions.

| Before, on real processes | Now | Differences |
|---|---|---|
| `test/faults` `TestSchedules`: `backfill`, `replica-restart`, `shard-damage`, `single-faults`, `outbox-failover`, `old-disk`, `empty-disk`, `restart-all`, `random`, `partial-failures`, and the three `-per-shard` runs | `test/simulation` `TestSchedules` | The seed is 1 instead of random; `scripts/simulate -s` runs others. `kill` also drops unsynced directory operations. `corrupt-disk` and `corrupt-shard` now fail if they find no file |
| `slow-store`, `long-leases`, `shard-outage`, `coordinator-failover` | Both | The simulation has the profile's timeout of 5 s and its `max_staleness`. The real run has 50 s and 10 s, as it had under the race detector. The figure `rss_bytes` means something only there |
| `TestFaultCases`, 7 files | `test/simulation` `TestFaultCases` | The files are unchanged |
| `overload`, `misbehaving-clients`, three with PostgreSQL | Unchanged | They still depend on the machine: with 5 s for a read, a starved cluster fails |
| `test/lostmember`, 4 tests | `lost_member_test.go` | The same steps and commands, with TLS. Each wait has 1 simulated minute, instead of 3 real ones for the test. Leases are 6 s and checkpoints 3 s apart. Disks are swapped instead of renamed |
| `TestFlipBitSkipsPreallocatedZeros` | `internal/injector` `TestDamageSkipsPreallocatedZeros` | It covers truncation too |
| `test/audit` | Kept, and `TestRandomFaults` | New kinds of fault change what its seed draws. Its single faults now wait until no member is paired; see seed 122 below. The checker has two more rules for chunks. It accepts `HISTORY_MISMATCH` only while a whole set has wrong disks, which that test does not inject |

What the simulated runs lose: true parallelism within a node, the system calls of direct streams, real files and `file://` backups, and pauses that stop every timer. The runs that stay real cover these.

## Planted bugs

Each patch in `test/simulation/planted` disables the mechanism that fixed one bug. Several mechanisms have been rewritten since, so a patch restores the effect, not the old code.
Seeds run in order from 1, so the seed is also the number of seeds that it took. Each violation was compared with what its patch should cause.

| Bug | Promise | Seed | What the checker reported |
|---|---|--:|---|
| K10 | P1 | 6 | The schema and the streams were gone |
| K35 | P1 | 2 | A stream went back in its epoch and its sequence |
| K72 | P1 | 3 | A set lacked offsets that generations hold, and did not recover |
| K187 | P1 | 3 | P1: an acknowledged transaction was missing; also P2, P6 and P7 |
| K64 | P2 | 2 | P2: a node was absent |
| K74 | P3 | 11 | P3 and P4: a default read returned an earlier generation |
| K8 | P4 | 1 | P9: the reported staleness left out the source's lag |
| K40 | P5 | 1 | P5: `LEASE_EXPIRED` with 206 ms left |
| K288 | P6 | 1 | A generation was published with a part of a staged transaction |
| K124 | P7 | 2 | P7: a transaction preceded a chunk that was acknowledged before it |
| K25 | Recovery | 1 | A member did not recover within a minute |

These counts come from three builds of one hour, before the last change under "Exact replay". Another build takes other courses.

Planting found two gaps:
- **The checker** compared only transactions with the time of their acknowledgement, so it could not have seen K124. It now compares chunks too, for P7 and for staleness.
- **The schedule** missed K74 and K72 in 16 seeds each. A running gateway remembers the newest publication, and a surviving member that is up to date loses nothing. So one episode now starts
  every node cold, one by one, with old coordinator disks, and another stops the survivor before the majority loses its mounts.

Three more were tried and not kept:
- K11 (replayed records stay in the page cache) was missed in 16 seeds. It needs a kill within an fsync and then a power loss, and one member's recovery repairs that loss anyway.
- K189 (a committed append is refused at a halt) was missed in 16 seeds. It needs one set to run on while another halts. It was not tried with more seeds.
- The patch for K79 moved the deadline of every call, so the failure that it caused proved nothing. The audit cannot tell a late error from a timeout.

The first version of `scripts/plant-bugs` credited two patches with failures of the previous one, whose seeds were still running. The violations did not fit the patches, which gave it away.

## Sweeps

At `3e98c9f`, 193 seeds above 48 were run before time ran out. 191 passed. Those were run again, and 189 of them took the same course: 98.95%. The goal was 200 seeds, all passing, and 99%.

| Failure | Explanation |
|---|---|
| The clock stopped, in the first runs and in 2 of 18 seeds | The locks above |
| `shard-damage` found no file to corrupt | A kill took no simulated time, so the next step read the coordinator's report of the dead host. An exit now takes 2 ms |
| `HISTORY_MISMATCH` in 3 of the first 4 seeds | The documented halt of a set on wrong disks, which no earlier schedule had caused. The checker accepts it only then, and the recorder opens the Go producers again |
| Seed 34 of 48: P2, a unique key | The workload: one-off appends without a receipt wrote shared keys, so their order was unknown. They no longer do |
| Seed 122: P10, no confirmation for 6 s | The schedule isolated a coordinator as a single fault while the log shows it still paired, after a lost member. That case is documented to wait. Single faults now begin only once no member is paired. The fix changed the executable, so that run could not be repeated with it |
| Seed 156: two `HISTORY_MISMATCH` errors | K601, fixed since. Set 0 had run on old disks. Up to 0.8 s after its right disks were back, two calls still got the earlier refusal, apparently from the nodes of set 1. That ended by itself, and nothing was lost. But a producer takes this error as final |
| Seeds 98 and 203 did not replay | **Open.** The cause is unknown. All four runs passed |

No sweep found a lost write or a wrong answer.

## A sweep of `5577c45`

`scripts/simulate -j 32 -r -s 49-448`, beside a run of CI. Five seeds failed, and 7 of those that passed took another course the second time (85, 203, 219, 225, 302, 315, 352).
No checked history had a lost write or a wrong answer. The first version of this table omitted seed 329.

| Seed | Failure | Explanation |
|---|---|---|
| 55 | `HISTORY_MISMATCH` from set 1 about set 0's old disks, after the right ones were back | [K601](bugs/bug-k760-stale-report-of-replaced-disks.md), as in seed 156. Fixed |
| 286 | `lockTermForChunk` never waits | At exactly `orderDeadline`, `After` was false and the timer fired at once, which only a simulated clock sustains. Fixed, with a test |
| 329, 361 | Set 1 still answered that it has old disks, and publication had not recovered after 2 minutes | [K602](bugs/bug-k760-stale-report-of-replaced-disks.md): the schedule erased the only current disks. Nothing was lost by the cluster, but the examination found K760 |
| 379 | A backfill chunk got `STREAM_NOT_FOUND` for its live stream 2 s into the run | The workload named the stream before it had opened it, and the answer was right. Chunks now name it only afterwards |

### Why seven seeds did not replay

Seeds 85, 203 and 219 each diverged in a pair of runs. A patch recorded the stack of each draw in memory. In seed 85 the first difference was a lock that a gateway takes only for a caller
that it has not listed. Callers of unary calls are held by weak pointers, so their lifetime depends on the collector.

| Attempt | Result |
|---|---|
| Printing each draw at once | Six equal runs. Comparing those with the runs of the next patch showed the lock |
| Hashing no addresses inside struct keys, such as `weak.Pointer` | Seed 85 still took two courses. Kept, because the order of that map did depend on addresses |
| Keeping every weak pointer valid | Four equal runs each of seeds 85 and 219, though on other courses than before |

Why an object dies in different collections was not found. An exact run therefore never collects a caller; plain `go test` still does.

A later sweep with `-r` was stopped after 32 seeds from 49 on. The 31 that passed all replayed, which is too few to show 99%. Seed 78 failed: [K761](bugs/bug-k761-endless-split-vote.md).
