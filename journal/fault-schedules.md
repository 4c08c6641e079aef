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

## Seed 9's 407 errors

**The cause is not established.** In that run of `random` on `local`, a document shard was over 1 s behind, 8 s after both replicas of a graph shard were killed during a backfill. The errors were true, and no logs were kept.

| Guess | Check | Result |
|---|---|---|
| The seed's next scenario, a stalled disk of the outbox leader | That stall three times on `smoke`, with a document shard that had one replica | Staleness at most 247 ms |
| A merge of the vector index blocks the writer | Reading | Merges hold the writer's lock only for short steps |
| The scenario by itself | The first release, with 500,000 customers, 3,000 reads/s and 50,000 events/s, on an overloaded machine; stopped after 140 s | No untolerated `STALENESS_EXCEEDED` was logged |
| The commits of both replicas wait for the shared disk | The logs of that run | Possible, not shown. With the schedule's 10 s checkpoint interval, one document replica wrote backups of 86 MB half of the time, beside both replicas' checkpoints |

Both releases draw the same faults from the seed, and at the full size its first round, `restart-in-backfill`, outlasts the run. So no later scenario caused the errors. One more run of each, at the full size and rate on a 32-core Zen 3:

| Code | Untolerated errors | Disk writes and discards, MB/s | Flushes a second |
|---|---|---|---|
| a358601, with about 4 cores of steal time; stopped after 170 s without a result | `OVERLOADED`; none of staleness was logged | 320–870 and 80–690 | 90–740 |
| 62655de, with 2 cores of it | None. The graph's outage took 9 s, and afterwards no transaction took over 80 ms to become visible | 170–540 and 200–380 | 730–1,280 |

So the errors did not recur. The first release kept the disk about twice as busy and got half as many flushes from it. That fits the last guess, and does not prove it.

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

## The figures of the first release

`genpin-bench run --profile local --faults NAME --duration D` at commit `c7ce7ca`, with the full length as `D`: 4M customers, 30,000 reads/s and 50,000 events/s, on the two
32-core machines of [the peak](../docs/performance.md). No run had a violation. Commit `a6b3421` changes when reads that wait for a silent shard leave the gateway's window; the rows that name it are from that commit.

A figure is from one run on the contended host, which withheld 0.2 to 1.5 cores, unless it says "quiet": that is the range of three runs on the quiet host.

| Schedule | Target | Measured |
|---|---|---|
| `backfill` | Read p99 ≤ 2 × normal | Quiet: 1.0–1.3 × throttled and 1.2–1.8 × unthrottled, from 10–14 ms. Contended: 1.4 ×, and a **miss** of 2.6 ×, from 47 ms. `a6b3421`, beside other work: 1.7 ×, and a **miss** of 3.1 ×, from 14 ms |
| | Visibility p99 ≤ 250 ms; ≥ 70% of the spare apply rate; unthrottled ≤ 30 s | On both hosts at most 162 ms; at least 99%; 25–27 s |
| `slow-store` | The store is 90 s behind; reads and appends go on | Staleness reached 146 s, and only `max_staleness` reads failed. The slowest append took 93 ms. A replica held at most 633 MB of history; the cluster's memory rose from 20 to 26 GB |
| `long-leases` | Flat memory, independent of the number of leases | No failed read. 21.56 GB after the first window, then 21.91, 22.09, 22.14 and 22.18 GB, and 22.15 GB with a tenth of the leases. So memory **rises 3%** before it is flat |
| `replica-restart` | No failed read; p99.9 ≤ 50 ms; publication pauses ≤ 250 ms | None failed; publication paused for at most 57 ms. p99.9, quiet: 16–17 ms with a kill and 13–18 ms with a pause, but 16–44 ms over the whole run. Contended: 43 ms, and a **miss** of 78 ms, against 43 ms without a fault |
| `shard-outage` | Only reads that need the shard fail | `a6b3421`: every error after the warm-up named the shard; `max_staleness` reads fell back; a 15 s old lease worked again. Above about 8,000 reads/s from one gateway to a silent shard, other reads can wait for up to 250 ms |
| `coordinator-failover` | Default reads wait ≤ 1 s and do not fail | None failed; the slowest took 168 ms after a kill, 475 ms after a pause and 390 ms after a cut-off |
| | `max_staleness` reads do not notice | None failed; the slowest took 68–82 ms. That is **up to twice** the slowest read without a fault |
| `outbox-failover` | Appends resume within 1 s | The slowest took 177 ms after a kill, 544 ms after a pause and 764 ms after a cut-off. A follower's fault paused publication for 218 ms. At `a6b3421`, a stalled disk took 879 ms and the other faults as long as before |
| `old-disk` | Nothing acknowledged is lost | Healthy 0.3 to 1.7 s after each scenario's last step; only tolerated reads failed. A run of `a6b3421` beside other work also refused 4,106 reads, in a second without a fault |
| `empty-disk` | The same | Healthy 0.2 to 8 s after the last step, and 22 s for an outbox node. Erasing both replicas of a feature shard paused publication for 36 s |
| `restart-all` | The same | Healthy 8 to 9 s after the start |
| `random` | 10 seeds | Seeds 1 to 10, with a `D` of 30 s: 20.2 million checked answers. Only seed 9 had errors that its scenarios do not tolerate. At `a6b3421` it has **407**: `max_staleness` reads failed correctly while a document shard was over 1 s behind, during a backfill of the graph |
| | 200 seeds on `smoke` | Seeds 2001 to 2200 at commit `9e4b41a`: 5.5 million checked answers. In 7 of them, 52 `max_staleness` reads failed correctly, because failovers left a staleness above their bound of 1 s |
| `overload` | At 3 × capacity: goodput ≥ 80%, quick refusals, bounded memory | `a6b3421`, quiet: goodput 90–114% of a capacity of 27,400–31,500 reads/s. The median refusal takes 40 ms, and the p99 of answers is 360–390 ms; memory grows by at most 12% |

The `overload` runs add `--set customer_count=500000 --reads-per-second 8500 --events-per-second 20000 --server-cpus 0-7 --generator-cpus 8-31`. The capacity is the result of a short search, so goodput can exceed it.
A gateway that gets the full rate as soon as it starts may refuse reads: it did in the warm-up of some runs on the contended host, and in `restart-all`.

`go test ./test/faults` takes about 2 minutes on 20 cores. Below 10 CPUs it uses a fifth of the data and a lighter load, and takes 5 minutes on 2 cores, or 8.5 with `-race`.

## Half-working nodes and misbehaving clients

| Need | Options | Chosen |
|---|---|---|
| A slow link, and silent connections | A TCP proxy in the generator; a fault in the node | The node. A proxy copies 700 MB/s at the peak in the process that must not be late, and would not work with `--config` |
| One shard of a host that stays behind | An old copy of its directory | Not enough: the host's log still reached back to the copy, so the shard caught up at once. The schedule first erases and restores the host, which starts a new log |
| Holding that shard's restore | Arming the failpoint quickly after the start | A race. The coordinators and the outbox hold their traffic back until it is armed |
| A misbehaving client's data | Part of the model; ids of its own | Its own ids, so the load's answers are still checked exactly. Large texts would enter everyone's top 20, so that case has its own profile |

`test/faults` no longer ignores `OVERLOADED`. The price is that a machine too starved to serve the load fails the tests: with a load average of over 100 on 24 CPUs, 6 of 114 runs at 1,500 reads/s
refused reads, two of them outside any fault, with answers that took 2 to 9 s. The tests' own lighter load passed on two busy CPUs.

These runs found one fault of the new gateway. With the `pebble` engine, a client's 500 large walks were followed by 191 refusals of other clients' reads; the walks could take 500 of the 512 execution slots.
With slots shared among clients, one run on 8 otherwise idle CPUs had no error, but missed the target of twice the normal p99 of 3.0 ms: 114 ms beside `large-pages`, 145 beside `stalled-http`, 112 beside `stalled-stream`,
32 beside `large-children`, and 5.5 to 8.7 beside the other four. At a load average of 180, two of three runs still refused other reads beside `large-pages`.

One bounded read, at the end of a 2 s outage of a shard on the starved machine, was rightly refused but blamed the coordinators instead of the shard. client-isolation.md has two such paths, and the fixes for the misses above.

The cause of seed 9's 407 `STALENESS_EXCEEDED` errors is still unknown. Its first round is `restart-in-backfill`. The document store's writer waits for nothing but its CPU and its log, and `random` makes every shard write a
checkpoint and a backup every 10 s, so a stalled disk is the best guess; nothing has confirmed it.

## Raw figures of the final runs

32 virtual CPUs, `local`'s rates, 200,000 customers; journal/results-faults.md has the commands. Run 1 used another virtual machine than runs 2 and 3. Times are ms. `e` counts all errors, `unexp` those that the schedule
does not allow, `v` violations; `st` is steal time in cores and `lag` the generator's p99 schedule lag. In `overload`, a pair is the first and the second half.

```text
Run 1
misbehaving-clients: e33886 unexp0 v0 st0.25 lag0.7 | p99 normal 17 | deleted-edges 14 | large-children 44 | large-k 9.2 | large-pages 16 | old-lease 7.4 | oversized-appends 7.9 | repeated-filter 7.9 | stalled-http 16 | stalled-stream 8.7 | waiting-reads graph max 7.5 | rss 1.8G
single-faults: e2196 unexp2196 OVERLOADED=2196 v0 st1.13 lag4.4 | p99.9 normal 8.4, kill/pause/cut | co-follower 11/9.5/26 | co-leader 10/164/688!e2195 (max default 44/177/724 leased 14/31/509 bounded 15/30/528) | document 10.0/9.2/14 | feature 10/10/9.7 | gateway 11/12/11 | graph 11/9.3/10 | seq-follower 9.2/8.8/27 | seq-leader 9.6/9.5/23 | cold-gateway 24 | only-cold-gateway 209
partial-failures: e0 unexp0 v0 st4.74 lag5.1 | co-leader-cut-from-sh pause 877 | gw-cut-from-all p99.9 17 health 784 | gw-cut-from-co p99.9 13 health 784 | gw-cut-from-graph p99.9 12 health 752 | gw-restart-without-ma pause 588 | gw-with-slow-link p99.9 18 | outbox-leader-disk-ne pause 81 health 195 | silent-connections p99.9 934
overload: e1583558 unexp0 v0 st0.00 lag5.5 | capacity 28194; offered% goodput% refusal p50/p99 answer p99 | clients-2 299 102,109 8.6,7.9/68,61 193,164 | clients-2000 300 53,87 11,0.2/2556,88 2720,479 | clients-64 301 88,91 1.0,1.1/59,46 227,291

Run 2
misbehaving-clients: e42443 unexp0 v0 st0.01 lag0.3 | p99 normal 6.0 | deleted-edges 13 | large-children 13 | large-k 6.6 | large-pages 14 | old-lease 11 | oversized-appends 6.7 | repeated-filter 6.6 | stalled-http 11 | stalled-stream 6.7 | waiting-reads graph max 4.2 | rss 1.8G
single-faults: e0 unexp0 v0 st0.01 lag0.3 | p99.9 normal 8.7, kill/pause/cut | co-follower 9.0/12/8.7 | co-leader 12/170/143 (max default 25/190/166 leased 13/32/42 bounded 12/31/42) | document 8.7/11/9.6 | feature 9.3/9.9/9.1 | gateway 9.6/14/13 | graph 10.0/10/9.0 | seq-follower 9.1/9.9/9.3 | seq-leader 9.5/11/8.7 | cold-gateway 16 | only-cold-gateway 94
partial-failures: e0 unexp0 v0 st0.01 lag0.3 | co-leader-cut-from-sh pause 910 | gw-cut-from-all p99.9 11 health 792 | gw-cut-from-co p99.9 9.7 health 796 | gw-cut-from-graph p99.9 8.6 health 794 | gw-restart-without-ma pause 565 | gw-with-slow-link p99.9 10 | outbox-leader-disk-ne pause 25 health 129 | silent-connections p99.9 860
overload: e1713406 unexp0 v0 st0.00 lag6.8 | capacity 29280; offered% goodput% refusal p50/p99 answer p99 | clients-2 301 95,94 8.2,10/53,71 150,168 | clients-2000 299 47,69 15,1.0/2589,96 2687,713 | clients-64 301 81,78 1.7,1.7/47,58 369,287

Run 3
misbehaving-clients: e45041 unexp0 v0 st0.04 lag0.3 | p99 normal 5.5 | deleted-edges 7.1 | large-children 9.5 | large-k 6.7 | large-pages 13 | old-lease 6.7 | oversized-appends 9.0 | repeated-filter 8.4 | stalled-http 11 | stalled-stream 7.2 | waiting-reads graph max 6.6 | rss 1.8G
single-faults: e0 unexp0 v0 st0.01 lag0.3 | p99.9 normal 7.9, kill/pause/cut | co-follower 9.0/9.2/9.1 | co-leader 12/154/162 (max default 32/177/181 leased 11/36/34 bounded 11/35/28) | document 9.9/10/8.8 | feature 10/8.7/9.2 | gateway 12/11/12 | graph 8.7/8.8/8.7 | seq-follower 9.3/9.1/9.5 | seq-leader 9.1/9.3/10 | cold-gateway 16 | only-cold-gateway 99
partial-failures: e0 unexp0 v0 st0.01 lag0.3 | co-leader-cut-from-sh pause 843 | gw-cut-from-all p99.9 8.1 health 749 | gw-cut-from-co p99.9 7.8 health 717 | gw-cut-from-graph p99.9 8.4 health 786 | gw-restart-without-ma pause 613 | gw-with-slow-link p99.9 8.4 | outbox-leader-disk-ne pause 49 health 43 | silent-connections p99.9 991
overload: e1790688 unexp0 v0 st0.00 lag10 | capacity 31390; offered% goodput% refusal p50/p99 answer p99 | clients-2 301 100,95 8.8,10/72,60 160,156 | clients-2000 298 58,71 4.7,1.0/244,103 1278,647 | clients-64 301 84,80 1.9,1.8/54,51 303,287

Once, with --duration 10s; all unexp0 v0
backfill e0 st4.84 p99 12 (normal 9.3) | slow-store e42171 st2.13 | long-leases (6 s leases) e0 st1.63 p99 8.7 | replica-restart e0 st1.80 p99 9.6 (normal 7.7) p99.9 14 | shard-outage e100401 st5.41
coordinator-failover e0 st3.49 p99.9 174 pause 265 | outbox-failover e0 st5.65 p99.9 67 pause 498 append 706 | old-disk e97638 st8.77 | empty-disk e143435 st1.04 | restart-all e149594 st1.26 | random e75213 st1.18
```

Run 1's 2,195 `OVERLOADED` errors with the coordinator leader cut off did not recur, and their cause is unknown. That run had steal time, and its slowest default read took 724 ms instead of 166 and 181.
Steal time is the likely trigger, but it is not recorded for each second, so nothing confirms that.
