# CPU of an idle cluster

**Problem.** `genpin up` runs 40 nodes, which should use under half a core without traffic. `BenchmarkIdleCluster` gave 0.25 on one 8-core virtual machine and
0.57 to 0.73 on another of the same type, whose host was busier.

On the slow one, the outbox took 0.15 cores, the coordinators 0.14, the 32 replicas 0.18 and the gateways 0.01. That is 7,000 context switches a second at about 70 µs
each, nearly all for Raft's heartbeats (20 a second) and each replica's report, directive and subscription heartbeat (10 a second each). No function stands out.

| Change, by itself; three alternating runs | Before | After | |
|---|---|---|---|
| All directives on one phase (8be5249) | 0.60, 0.58, 0.64 | 0.58, 0.57, 0.61 | Kept |
| `GOMAXPROCS=1` for every node | 0.58, 0.57, 0.61 | 0.52, 0.51, 0.51 | No: a checkpoint or an fsync would delay reads |
| One partition instead of four | 0.73, 0.73, 0.64 | 0.64, 0.65, 0.63 | No: the demo would differ from the default for under a tenth |

Wrong guess: that waking idle processors was most of it. One processor saved an eighth.

That left the target missed where a wake-up is expensive.

## Fewer wake-ups for the same heartbeats

`perf` put 41% of the samples in Go's scheduler and 15% in its monitor thread, against 17% in the sockets' system calls. `strace` showed why: a message wakes one thread, but
a Go timer wakes the poller, the monitor thread twice, and often a second worker. No heartbeat interval or failure timeout was changed. Each row adds one change to the row above; one 8-core virtual
machine, alternating runs of 8 s. Cores vary by a fifth with the host's load, so the context switches are the better measure.

| Change | Cores | Context switches/s |
|---|---|---|
| Before | 0.59, 0.58, 0.58 | 7,040–7,500 |
| Directives cause the replica's ticks, so the reports arrive together (a76c0c1) | 0.55, 0.53, 0.58 | 6,730–7,300 |
| The periodic timers of a process share their phase (9099032) | 0.50, 0.43, 0.49 | 6,300–6,450 |
| All Raft groups send heartbeats on the same tick (d9900e5) | 0.52, 0.40, 0.57: **no gain shown** | 6,150–6,410 |
| A replica with no floor to commit runs a step every fifth tick (0f3dc33) | 0.49, 0.49, 0.55: **no gain shown** | 5,900–6,120 |
| Those timers are timerfds (429d500; a later series, in which the row above gave 0.47, 0.47) | 0.40, 0.38 | 3,560–3,610 |
| The backup and checkpoint polls and the cut heartbeat too (the same commit; a series in which the first row gave 0.53, 0.50, 0.47) | 0.34, 0.33, 0.28 | 3,090–3,120 |

`BenchmarkIdleCluster`, alternating 858f5eb and 7f8b022, which has other changes too: 0.42, 0.43, 0.51 against 0.30, 0.28, 0.33 cores; with `--demo`, 0.75, 0.85, 0.90 against 0.57, 0.52, 0.79.
The slowest machine of the earlier figures (0.80 to 0.89) was not available; at the same ratio it would still use 0.55.

Wrong guess: that postponing a Go timer at every directive removes its wake-up. The runtime still wakes at the old deadline, so the first change left the replicas at 3,000 switches a second.

What it costs: an idle replica notices a failed backend within 500 ms instead of 100 ms. Failover is unchanged, in three alternating runs of each schedule on `smoke`:

| Publication pause, ms | Before | After |
|---|---|---|
| Coordinator leader killed; paused; cut off | 80–104; 414–445; 393–455 | 91–120; 394–441; 411–439 |
| Outbox leader killed; paused; cut off | 56–70; 446–478; 416–497 | 57–77; 455–473; 317–349 |
| The `follower` scenario of `outbox-failover`, random seeds | 49–61 | 65–400 |
| An outbox follower paused, 12 times with the same seeds on both sides | 29–382 | 27–319 |

The third row looked like a regression. With equal seeds both versions have the same long pauses, probably when both replicas of a shard subscribe to the paused node.

**A goal of 0.15 cores is not reached.** What remains is about 1,000 heartbeats, reports and directives a second, and the Raft rounds that keep the staleness current. Slowing them while the
cluster is idle would delay the first failover or raise the reported staleness, so that was not built.
