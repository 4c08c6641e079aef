# Fault schedules, and what they found

**Problem.** Eleven schedules and a random mix of them must run on any profile, prove that their faults happened, and give the
same verdict on 2 cores as on 32.

## Design

The options were compared by reasoning; only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| Form | A Go function per schedule: `random` could not reuse them, and users could not add one. A timeline (`at 5s kill`): on a slow machine the fault lands before the previous one has had its effect. | Scripts of one-line actions that wait for conditions. `wait` is the only action that scales with `--duration`. |
| Random faults | Independent faults at random times. Staying inside the fault model then needs a model of which disks are still recovering, and no fault can be proven. | Rounds of up to three scenarios with disjoint locks, and a full recovery after each. Faults overlap across roles; within a role, `select-some` takes any subset. |
| A fault at a step of a publication | Block at the failpoint, then kill from outside: after `after-propose` the commit goes on meanwhile, so that is a later step. | The process kills or stops itself at the failpoint. Only the cut-off uses a blocked goroutine. |
| Which node to arm | Every coordinator: a successor is elected within 30 ms and would crash too. | The leader; the failpoint moves if the leadership does. |
| Append gap | The longest time between two receipts: one healthy partition hides the others. | The longest wait of any transaction. |

A rule keeps overlapping scenarios from waiting for each other for ever: a scenario may wait for progress only while its own faults permit progress.

## Bugs in the system

All runs are `smoke` on one 8-core virtual machine, unless stated.

| Found by | Symptom | Cause and fix | Before | After |
|---|---|---|---|---|
| `random`, 4 of the first 50 or so seeds | P5: a default read got a lease of 5.1 s instead of 6 s | The gateway subtracted the read's duration beyond the grant window, although a lease counts from the sending of the request. A confirmed default read now always gets the full lease. | 4 seeds | 0 of 200 |
| `coordinator-failover`, pause and cut-off | Publication paused three times as long as the election took | Replicas waited for the 1 s directive timeout. From 300 ms of silence they now ask the other members whether one leads. A shorter timeout was not tried: on a starved machine it would drop healthy calls. | 1,090–1,107 ms (32 cores) | 421–447 ms |
| The outbox leader cut off, 8 times | Appends resumed after more than 1 s | The node held its calls for `contactTimeout`, which was 1 s. It is now 600 ms. | 362–1,133 ms | 451–719 ms |
| The outbox leader's disk stalled, 8 times | The same | The same timeout, after the handover | 36–1,106 ms | 12–702 ms |
| The outbox leader paused, 8 times | Each pause of the same node took longer | The client set a probe's timeout to three times the last probe's duration, and that probe had waited for the end of the pause. A slow answer is now measured again. | 514–3,356 ms | 480–534 ms |
| `coordinator-failover` on `local` at 30,000 reads/s (32 cores, one run each) | Reads were refused with `OVERLOADED` after a paused leader | By reading: if a client's queue was not empty when the new leader released the waiting reads, it seemed to have grown. A change of leader now restarts the comparison. The machine's other load also differed between the two runs. | 1,179 refused | 0 |
| `slow-store` on 2 cores | `STALENESS_EXCEEDED` named no shard | One cause was found by reading: the blocker was dropped when the shard caught up, one commit before the staleness ended. It now stays until then. If the coordinator cannot read the outbox's head, or cannot commit, the blocker now says so. | | |
| The first runs on another machine | Many clusters failed to start with `address already in use` | Its ephemeral ports start at 16384, inside the range of generated ports. The range is now read from the kernel. | | 0 of 200 |

The pause bug needs the same node to be paused twice, which `outbox-failover` rarely does; a throwaway schedule that repeated one fault eight times showed it.
No run lost an acknowledged write or returned wrong data.

## The staleness bound of the tests

1b5d0c7 raised `max_staleness` to a minute after a failure on 2 cores. 36de1db removes every override, so each schedule has its own bound: 1 s in `slow-store`, `shard-outage` and `random`,
and 2 s in `coordinator-failover`. The last two had a minute even before. The other schedules send no bounded reads. A bound that scales with the machine was not needed.

**It detects a pause.** With a coordinator that was patched to stop publishing for 3 s in every 8 s, the tests of 858f5eb passed all four schedules. The strict ones failed all four, and after the fixes below
`coordinator-failover` and `random`. The other two tolerate errors that name their faulty shards for most of their duration.

**It holds on 2 cores**, after these fixes to what an error names. Each has a unit test.

| Found by | Symptom | Fix |
|---|---|---|
| `random`, seed 2914213895, on 2 cores; the patched coordinator | At the end of a 4.6 s outage of graph shard 5, an error named shard 2, which trailed the head as a healthy shard does. A stalled coordinator was blamed on a shard in the same way. | 7b1aa0b: a shard is named only if it lacks a generation that was known half of the lag ago. |
| Reading | Between the end of an outbox outage and the next publication, the error named nothing. | d42cf27: the outbox stays named until a head that was read after the outage is published. |
| Reading | A publication that ended a stall could overtake a read's confirmation. The read then failed on the old staleness, with no blocker. | d42cf27: the read confirms again, at most three times. |

Afterwards, each on 2 cores: that seed passed twice, `random` passed 34 new seeds, and `shard-outage` and `slow-store` 9 runs each, all with the lighter load of small machines. The last two
also passed 3 runs each with the whole `smoke` load. The failure that led to 1b5d0c7 was not reproduced, so its cause is unknown.

## Ports

One CI run failed with `address already in use` in a gateway test. 1,800 generated clusters, whose nodes were each started, stopped and started again in six concurrent processes, did not reproduce it, so
the reservation of blocks works among those who take part. Three things did not take part:

- The tutorial test picked ports in the generated range (6bb8406).
- A restarted `genpin up`, as in `test/demo`, probed and used its saved ports without reserving them, while another test could hold their block (2ff97b1).
- A probe listened on the port. That fails a concurrent `Listen`, and a child that was forked during the probe kept the port until its `exec`. A probe now only binds (2ff97b1).

The last two have tests that failed before. Which one hit that CI run cannot be told; the gateway tests fork nothing, so it was not the inherited socket.

## Closing the first misses

gateway-admission.md covers failover backlogs and overload, and backfill-pacing.md the read p99 during a backfill.

**Fault injection overstated latency.** Its wrapper hid the socket, so direct streams wrote through a second goroutine. 68f7c2d keeps the raw path outside a partition. With the first admission change, which
does not act without a backlog, the read p50 at 3,000 reads/s on 8 cores fell from 5.9 to 3.1 ms in `coordinator-failover` and from 9.1 to 6.1 ms in `backfill` (one run each).

**`replica-restart`** needed no change of its own: its p99.9 followed the normal one. With 2M customers and 15,000 reads/s on a 32-core Zen 3, alternating, the p99.9 in ms before, with a kill and with a pause was
34/172/101, 25/27/29 and 19/23/25 at 858f5eb, and 12/13/20, 15/14/13 and 12/12/17 at 3fa7ee5.

**Memory in `long-leases`.** Heap profiles showed caches that were bounded only by bytes, and so took minutes to fill under a light load: 32 MiB of entries for each Raft group, and 64 MiB of slices. They are now also
bounded to 1,024 entries and 2,048 generations (a6d56ce). A bound by age would have needed a clock in the Raft state machine. One 10-minute run each on `smoke`, in GB:

| Commit | First window | Parts 1 to 4 | A tenth of the leases | Outbox nodes, at 90 s and at their peak |
|---|---|---|---|---|
| 858f5eb | 3.43 | 3.91, 4.13, 4.30, 4.15 | 4.07 | 0.96, 1.44 |
| With a6d56ce | 3.44 | 3.65, 3.72, 3.73, 3.75 | 3.69 | 0.56, 0.56 |

Two thirds of the remaining 9% are 8 MB in each of the 24 graph replicas, mostly before the fourth minute. That their Go heaps are reaching their collection goals is a guess.
On `local` with 1M customers and 10,000 events/s, 10ed2e8 went from 7.16 GB to 7.54, 7.61, 7.61, 7.66 and 7.69 GB; the old commit was not run there.
By reading, the gateway's document cache also kept superseded versions until its 2 GiB were used. It now drops those below the floor and compacts (4172c34). Expiry by age was rejected because it
evicts current bodies of a large corpus, and dropping at once because leased reads would fetch them again. Only a unit test measures this: 30 versions of each document stay within 1.5 times the readable ones.

**Reads that fail outside what a scenario tolerates.** The 14 of the first 200 seeds left no log. Those that recurred were all `STALENESS_EXCEEDED` with a true staleness above the bound of 1 s:

| Runs | Failed reads | Cause |
|---|---|---|
| 32 `smoke` seeds, up to three clusters on 8 cores | 0 | |
| 44 `smoke` seeds at 7f8b022, three clusters on 8 cores | 97, in 5 seeds | Each round had a failover of the coordinator or the outbox, on a machine so starved that the generator ran 60 to 200 ms late. Staleness was 1.0 to 1.6 s. |
| 35 `smoke` seeds at 10ed2e8, two clusters on 8 cores | 9, in seed 1004 | A coordinator cut-off and an outbox pause overlapped, and together left 1.02 s. |
| 10 `local` seeds | 167, in seed 8 | The coordinator leader was killed while a graph shard was down. The new leader had no reports yet, and named the first shard without one instead of the graph shard. Fixed as described below. |

## The blocker after a coordinator failover

**Problem.** Reports belong to one leader's term. To a new leader every shard is at generation 0 until it reconnects, and it already knows the lag from its time as a follower.
So it named the first shard without a report, then the next one. A leader that resumes from a pause is in the same position, because the replicas have ended their calls.

| Option | Verdict |
|---|---|
| Commit the blocker to the Raft log | Not built. It changes the record's format, and adds commits during a stall. |
| Name a shard as soon as it is the only one without a report | Not built. In a failover without any failed shard it blames the last one to reconnect. |
| Name no shard while the replicas reconnect | Half of the fix. Alone, it stops naming the failed shard at each failover, against P4. |
| The gateway keeps the shard that it was told last | The other half. |

For 500 ms after its election or a pause, a leader that sees a shard below the published generation sets `is_awaiting_reports` and names itself. A gateway then keeps the shard that was named before,
unless publication has passed what the earlier leader had proposed. The 500 ms cover the replicas' probes, which start after 300 ms of silence. The 1 s of the report timeout was rejected by reasoning:
if a shard and the leader fail together, nobody has named the shard, and an election plus 500 ms ends before a bound of 1 s does.

The test schedule kills a graph shard, waits 1.5 s, and then kills, pauses or cuts off the leader, twice each. `smoke` on 4 shared cores, with 60% `max_staleness` reads, alternating:

| | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Errors that did not name the failed shard, before | 987 | 551 | 833 |
| After | 0 | 0 | 0 |

What remains: a gateway that was never told the shard names the coordinator for those 500 ms, and a healthy shard of which no replica reconnects within them can still be named.

## A paused outbox follower

**Problem.** Pausing a follower sometimes stalled publication for 200 to 400 ms (idle-cpu.md). A replica leaves a silent node after 200 to 300 ms, but publication stops waiting for it after 8 ms if its sibling goes on.
So the stall needs both replicas of a shard on the paused node. They start on neighbouring nodes, and each failed over to the next node: replica 0 onto the node of replica 1, for at least 4 to 8 s.

Replica 0 now tries the nodes in the opposite order. The test schedule restarts one follower and pauses the other 0.5 s later, four times a run. `smoke` with 3 graph shards, 200 reads/s and 600 events/s,
on 4 shared cores with the data on tmpfs, alternating:

| Publication pause, ms | Before | After |
|---|---|---|
| Restart `outbox-1`, pause `outbox-2`; three runs | 207–296, 242–293, 221–287 | 62–82, 54–64, 55–92 |
| The reverse, which never shared a node; one run | 62–81 | 70–93 |
| The `follower` scenario of `outbox-failover`, unchanged `smoke`; one run | 297 | 273 |

**The last row did not improve.** That schedule fails nodes a few seconds apart. By reading, after two failures within the return delay both replicas can again be on the third node, and a shard with one replica always waits.

| Not built | Why |
|---|---|
| A shorter timeout | Heartbeats and ticks are 100 ms apart, so two ticks are the least that tolerates one late heartbeat. Faster ones cost idle CPU, and a starved node would lose its subscribers. |
| A shorter return delay | The health check does not show that the subscription works, so a replica would go back to a node that is slow for it more often. |
| Two subscriptions for each replica | It doubles the outbox's traffic to the stores. |

A first pair of runs had its data on a disk shared with another benchmark. Each version had one pause of about 950 ms there, in which appends stalled too. It did not recur on tmpfs, and its cause was not established.

## Mistakes in the schedules

- `slow-store` first throttled the store and then appended. Under the race detector on 2 cores the edges arrived more slowly than
  the throttle, and no store fell behind. The store now has no spare rate until the edges are appended.
- `slow-store` reached 76 s, not 90: once the throttle was eased, the store spent its live rate on the backlog too. It now has no spare rate until a read reports 90 s (9d2bde6), and peaks at 154 s on `smoke`.
- The tests first expected no `STALENESS_EXCEEDED` at a bound of 1 s outside the faulty shard. That is an assertion about speed: on 2 cores a healthy
  cluster exceeded it. They now use 1 minute, except `slow-store`, which needs the error and asserts that one names a graph shard.
- The search for the capacity stopped when 15% of the reads were refused. Goodput at "three times" that capacity was 128–168% of it, because batches
  grow with a backlog. It now goes on until 40% are refused.
- Scaling the checkpoint interval down with a short run made every shard write a backup every 0.3 s, so backups never paused. It now only grows.
- Erasing the data directory of a replica in PostgreSQL erases nothing. The proof of the fault noticed, and such scenarios are now skipped and counted.
- `shard-outage` waited for other reads to succeed on `peer`, whose one graph shard every read needs. It now sets 12 shards, and `random` skips that step.
