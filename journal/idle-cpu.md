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

**The target is missed where a wake-up is that expensive.** What remains is the number of heartbeats, and their intervals set how soon a failure is detected. They were not lengthened.
