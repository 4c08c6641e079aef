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
| `test/audit` | Unchanged, and `TestRandomFaults` | New kinds of fault change what its seed draws. The checker has two more rules for chunks. It accepts `HISTORY_MISMATCH` only while a whole set has wrong disks, which that test does not inject |

What the simulated runs lose: true parallelism within a node, the system calls of direct streams, real files and `file://` backups, and pauses that stop every timer. The runs that stay real cover these.
