# Admission at the gateway

**Problem.** Four misses had one cause or shared code. After a paused coordinator leader, `max_staleness` reads took up to 245 ms. A burst of 10,000 reads raised other
clients' p99 to 150 ms. A new gateway refused reads below its capacity. Goodput at three times capacity fell to 79%. gateway-batching.md has the first design.

client-isolation.md has the later changes to the onset of overload, the permits and large reads.

The window of executing reads held 100 ms of throughput. Any backlog filled it at once, so the backlog moved to the stores' FIFO queues, where no read can pass another.

## Options

| Option | Outcome |
|---|---|
| Serve leased and bounded reads first | Not built: it starves default reads under overload. |
| A lane for the reads that a failover released | Not built: newer default reads would pass them, and at 90% utilization the oldest would wait for over 1 s. |
| A fixed window of 20 ms | Not built: a cluster whose normal latency is above that would be limited to the smallest window. |
| Two lanes that take turns, default reads and the others | Kept (0c5fab1). Default reads stay in FIFO order. |
| A window of 3 × the mean executing reads, at least 20 ms of throughput, doubling while a backlog does not drain | 0c5fab1; 10 ms from 0aae5a5. Replaced. |
| The same, from 3 × the latency of the last period in which the window did not fill | Kept (4554f19). |
| Under overload, cap each queue at its share of the window, and remember overload for 1 s instead of 250 ms | Kept (b4c883d). |
| Excuse a growing queue while the window ramps up (0c5fab1) or the document cache fills (10ed2e8), for at most 1 s | Kept. |

The lanes and the window were not measured separately, and the later commits of each comparison also have a faster search and read path.

## Failover

`local` with 500,000 customers and 15,000 reads/s on a 32-core Zen 3, alternating. The slowest read in ms, over four pauses and four cut-offs:

| Commit | `max_staleness` | Leased | Default |
|---|---|---|---|
| 858f5eb | 251, 210, 147 | 240, 209, 161 | 418, 433, 421 |
| 3fa7ee5 (20 ms) | 43, 43, 41 | 42, 49, 39 | 373, 382, 375 |
| 858f5eb, second series | 182, 185, 193 | 184, 184, 192 | 404, 409, 419 |
| 10ed2e8 (10 ms) | 41, 36, 30 | 46, 33, 38 | 390, 435, 431 |

Without a fault the slowest read of a second was 10 to 26 ms at 3fa7ee5.

## Bursts

`BenchmarkBurst/reads=10000` on 8 cores, five bursts a run; the other clients' latency in ms:

| Commit | p50 | p99 | Runs that had a refusal |
|---|---|---|---|
| 858f5eb | 95 | 211 | 2 of 3 |
| 7f8b022 | 25, 24, 30; later 26, 22 | 111, 113, 127; later 125, 99 | 1 of 6 |
| With 4554f19, alternating with the later runs | 21, 20, 20 | 94, 58, 128 | 0 of 3 |

The p99 is still high. A guess: the client needs over 100 ms to send the burst, during which the queue grows and the window doubles; the burst's sender also shares a process and 8 cores with the other clients.

The first rule was wrong in two ways, found by reading after that p99. The period in which a backlog ends has a high mean, so each burst left a larger window for the next. And a draining
backlog never opened the window, so at 40 ms of latency a burst would have drained at 3,200 reads/s. `TestBurstOnASlowNetworkOpensTheWindow` covers that.

## Overload

1M customers, 20,000 events/s, servers on 8 cores of a 32-core Zen 3, alternating:

| Commit | Capacity, reads/s | Goodput, first and second 15 s | Answer p99 ms, second half | Refusal p50 ms |
|---|---|---|---|---|
| 858f5eb | 14,400, 15,700, 15,300 | 86/80%, 91/81%, 97/94% | 557, 479, 410 | 16–22 |
| b4c883d | 26,600, 25,900, 33,400 | 99/87%, 107/92%, 89/92% | 373, 352, 348 | 36–39 |
| 858f5eb, 500,000 customers, halves of 10 s | 11,300, 15,600, 13,200 | 102/94%, 92/87%, 107/103% | 463, 463, 406 | 17–25 |
| 10ed2e8, the same | 29,300, 30,900, 23,800 | 92/101%, 86/88%, 97/118% | 377, 369, 389 | 39–42 |

The capacity rose through other changes, and goodput as a share of it is within the noise of the old commit. Before the cap on queues, with the servers on 2 cores of a busy 8-core machine, answers had a p99 of 1.2 to 1.8 s: the flag that refuses reads
does not reach those that have already arrived, and a lapse meant a new detection with a long queue.

Wrong guesses and wasted runs:
- That hedging multiplied the load under overload. Under 0.2% of the messages were hedges.
- With 3 cores for the generator it ran up to 5 s late, and goodput of 71 to 106% said nothing about the servers.
- On 2 cores of a shared host the measured capacity of one commit ranged from 3,700 to 8,600 reads/s, and goodput from 72 to 165% over both commits.

## A new gateway

With the window's ramp excused but not the cache, 5 of 11 runs of `local` at 30,000 reads/s still refused 2,100 to 14,900 reads in their warm-up. A read that misses the cache fetches 20 bodies,
so capacity really is lower for the first second or so.

One gateway, 100,000 documents and 10,000 reads/s on 8 cores, alternating: 7f8b022 refused 2,835, 4,451 and 2,860 reads in its warm-up, and 10ed2e8 none in three runs. It was not measured again at 30,000 reads/s.

## A burst that refused itself

`TestDeadShardFailsOnlyItsReads` failed once in CI under the race detector: some of the 2,548 reads of one message got `OVERLOADED` instead of the error that names the dead shard.
With six copies of the test on one or two cores, 63 of 96 subtests failed. The reads of a message enter the queue in stages, as they are decoded or confirmed, so on a slow machine the queue grows for over
250 ms. That is detected as overload, and the cap on queues (b4c883d) then refused the rest of the same message. The refusing flag had always been read once per message for this reason; the cap had no such rule.

| Option | Outcome |
|---|---|
| Remove the cap | Not built: without it, answers under overload had a p99 of 1.2 to 1.8 s. |
| Detect growth of the unanswered reads instead of the queue | Not built: the stream would have to count a message's reads before decoding it. |
| Cap only the reads that were received after the overload began | Kept. The same starved runs, and more on two and four cores: 240 of 240 subtests pass. `TestOverloadRefusesOnlyReadsThatArrivedDuringIt` fails without it. |

It costs nothing under real overload. The `overload` schedule with 500,000 customers and the servers on 8 cores of a Zen 3, alternating:

| Commit | Capacity, reads/s | Goodput, first and second half | Answer p99 ms, both halves | Refusal p50 ms |
|---|---|---|---|---|
| aad6cd5 | 21,300, 22,600, 23,700 | 107/117%, 101/97%, 108/103% | 365–401 | 37–41 |
| c7ce7ca | 20,600, 21,900, 24,400 | 107/104%, 107/121%, 123/138% | 336–381 | 38–42 |

Goodput above 100% means that the search for the capacity underestimates it, so the offered load is less than three times the true capacity: 2.2 times the best half's goodput.

## A silent shard that blocked all reads

In seed 9 of `random` at the full load, 4,304 reads got `OVERLOADED` from 267 ms after both replicas of a graph shard were killed. The shard was silent before its connections closed, and
its reads left the window only after `stalledAfter`, 250 ms. They filled it, every other read queued behind them, and 250 ms is also the time after which a growing queue is overload.

| Option | Outcome |
|---|---|
| Excuse the queue's growth while a shard is silent | Not built: a fourth special case, and the other reads would still wait for 250 ms. |
| Lower `stalledAfter` | Not built: it also decides when reads fail, so a short pause would fail them. |
| Overdue reads leave the window after 31 ms of silence, and still fail only after 250 ms | Kept. |

To reproduce it, a schedule paused both replicas of a graph shard for 600 ms, six times, under `local` with 500,000 customers. Reads refused after the warm-up: 1,369, 2,785 and 3,841 before the change;
then, alternating, 0, 0 and 0 with it, and 1,091 and 793 without. `TestReadsOfASilentShardLeaveTheWindowBeforeTheyFail` keeps the case.

With the change (a6b3421), seed 9 has no `OVERLOADED`, and its slowest read fell from 242 to 121 ms. That run had 407 other untolerated errors, 8 s after the kill: a document shard was still applying, and staleness
passed the bound of 1 s. The slowest visibility was 1.5 s at that time; the cause was not found. It costs nothing elsewhere, on a Zen 3, alternating:

| Commit | `local`, 40 s: p99 ms | `overload`: capacity, reads/s | Goodput, first and second half |
|---|---|---|---|
| c7ce7ca | 11, 36 (0.7 cores of steal time), 11 | 29,300, 25,000, 26,900 | 94/90%, 94/112%, 104/109% |
| a6b3421 | 10, 13, 11 | 31,500, 27,400, 28,000 | 90/91%, 114/109%, 107/100% |

Limits, found by review and not measured: the 2,048 permits for waiting reads last 250 ms at about 8,000 reads/s to the silent shard, and further reads fill the window again. All shards share those permits, so
while they are full, a read whose own shard fails on every replica gets no retries.

Two full-load runs of a6b3421 shared their machine with compilations and tests, and had no violation. `old-disk` refused 4,106 reads in one second in which no fault was active. `backfill` had a read p99 of
14 ms without a backfill, 24 throttled and 44 unthrottled, which misses the limit of twice the normal.

## What the simulation of the loop found

`internal/gateway/loop` has a seeded simulation: the real loop between FIFO store hosts, with a publication every 10 ms. Its figures are simulated time, and exact.
The first run of the rewritten loop, which had passed its end-to-end tests, failed like this:

| Finding | Figure | Change |
|---|---|---|
| A trusted lease above the known published generation was answered at the older one, because the prediction for default reads applied to it | 4 of 24 seeds | Only default reads are predicted |
| A backlog gave all 512 permits to one replica in one batch. They were freed together and went to one replica again | A 100 ms pause at 75% load ended in 4,488 refusals, a failover in 14,556 | A batch takes at most 64 queued reads. No refusals |
| 512 permits cannot cover a long round trip | 25,000 reads/s at 40 ms: 33,908 of 50,000 refused | 512 more for each 10 ms of the *lowest* round trip seen. A mean would grow with the queue that it permits |
| Speculation always loses if a confirmation takes longer than a generation lasts, and then doubles the stores' load | Goodput 18,700 of 30,000 at 40 ms, with enough permits | No speculation in that case; goodput is above 90% |
| A latency estimate that starts at 0 | Goodput 828 of 1,000 with slow stores (changed together with the next row) | The first sample sets the mean |
| A cold cache looks like overload for 440 ms | 1,268 refusals | Overload takes ten growing periods instead of three: a real cold gateway has half its capacity for up to 1 s. Excusing periods of rising throughput also passed, but was not needed beside that. With ten periods alone, reads of the first second of a threefold overload were refused after 2.6 s, so five suffice if the queue holds a second of work |
| The scan of deadlines slowed down as it removed reads | Over 18 ms late | A fixed stride for each pass; at most 17 ms late |
| A batch waited for an unanswered probe | 65.6 ms for a lone read of three 20 ms rounds | 60.0 ms |
| A read that was refused for its client's quota blamed healthy coordinators | 15,460 of 22,620 errors | It names its generation, or overload |

A fault schedule found that one client's 500 slow walks took all permits, after which the others were refused. Permits are now a quota like memory: above the limit, and up to twice
as many, only clients below an equal share start reads, and those are never refused for overload.

## Memory that stalled clients hold

A connection's 32 MiB of unsent results added up over connections, and a stream's message in transit was not counted at all.

| Option | Outcome |
|---|---|
| A quota, as for queued reads | Not built: a stalled client never returns its share, so 32 of them would block every large read for good |
| A write timeout on every connection | Not built: it also ends slow clients while there is memory to spare |
| Above 256 MiB, start no large read, and close the connections that take nothing | Kept. gRPC frees a queued message only with its connection |

HTTP uploads use the mechanism of HTTP responses. These limits bound live memory, not the resident size: beside 100 stalled HTTP clients, on a busy machine, a gateway still
reached 0.7, 1.4 and 1.2 GB in three runs; a heap profile of the last showed 0.5 GB live, and the collector allows twice that. 500 large walks still delay other clients
(p99 83 ms against 7.7 ms).

A slow start for each client (32 reads at first, one more for each that ends, half after a large one) did not help, so the first rounds are not the cause. The others' p99 beside
500 large pages, on 8 CPUs, alternating: 114, 137 and 83 ms without it; 133, 104 and 147 ms with it. The resident size fell from 0.92 to 0.81 GB. It was not kept.
