# Read latency at the peak

The target is p99 <= 5 ms at 30,000 reads/s and 50,000 events/s on 32 cores. **It is missed**; the current figures are in docs/performance.md.
This entry has the roofline, the profile and three series of attempts: the first on a Zen 3, which was saturated, the second on a Zen 5, and the third on long runs.

## Roofline

One read of the `local` profile, from the measured parts:

| Part | Count | µs each | µs a read |
|---|--:|--:|--:|
| Lookups: 1 feature, 4.3 graph | 5.3 | 1–2 | 7 |
| Search of a 50k shard, caches warm | 2 | 35 | 70 |
| A 22 KB answer: 4 copies at 10 GB/s, and its share of a client message | | | 15 |
| Gateway state machine | | | 15 |
| Messages, with 2 gateways × 18 per 1 ms round, at 2 × 40 µs (the pipelined-TCP floor at this rate) | 1.2 | 80 | 96 |
| Sum | | | about 200, or 6 cores |

One event: 1 µs to validate, 1 µs to apply on each of 2 replicas, under 1 µs to copy: 0.2 cores in all. A *generation* costs 32 replicas a
wake-up, an fsync and a report, and 5 Raft groups a round, whatever it holds: at 0.3 ms a replica and 100 a second, 1 core for the replicas and
about as much for Raft. So the roofline is about 8 cores. Before the second series we used 18 on Zen 5 and 21 on Zen 3 (AVX2), and the generator 4 more.

Latency: a read is a confirmation and three dependent rounds, one more with a filter from the walk, and one more for a body that is not cached.
With a round interval r that is 4.5 r to 6.5 r, so 5 ms needs r <= 0.6 ms and no queueing at all. But messages cost 3 cores × (1 ms / r). The
two limits meet near r = 0.5 ms only if a wake-up is prompt and cheap. On these machines it is neither.

## Profile

At 30,000 reads/s, in cores (Zen 5 / Zen 3): document replicas 6 / 10, gateways 3.6 / 3.9, graph replicas 3 / 3.7, outbox 1.8, features 0.9,
coordinators 0.7. With the kernel's share every virtual CPU is about 80% busy.

- **Search** costs 100 µs a shard in the cluster against 35 alone. The profile is flat and bound by memory latency: `scoreRows` 15%, sketches 10%,
  panels 9%, prefetches 7%, group lists 6%. Each batch wakes on a core whose caches hold none of the tables.
- **Gateway**: system calls 35%, `memmove` 13%, futexes 10%. Its loop was busy 95% of the time even at 15,000 reads/s, mostly writing to sockets.
- **Scheduling**: the test kernel packs tasks onto few virtual CPUs, and the hosts steal time. The generator, which only sleeps and sends, is itself
  3 to 6 ms late at p99. That alone is the whole budget.

## First series

`local` with 200,000 customers, 30,000 reads/s, 4 to 6 s runs on an otherwise idle 32-core Zen 3 virtual machine; three runs each, in order. A dash is a run in which over 1% of reads
were refused. Rows are comparable only inside a block, and the host's steal time varied a hundredfold between runs.

| Block | Change | p50 ms | p99 ms | µs a read |
|---|---|---|---|---|
| 1 | Direct streams, 5 ms cuts, 500 µs rounds | 164, 246, 31 | -, -, 99 | 728, 711, 666 |
| | 10 ms cuts | 201, 40, 21 | -, 201, 50 | 692, 655, 627 |
| | 10 ms cuts, 1 ms rounds | 56, 162, 21 | 219, -, 46 | 642, 606, 629 |
| | 10 ms cuts, 250 µs rounds | 176, 28, 20 | -, 98, 45 | 613, 626, 640 |
| | 10 ms cuts, confirming beside the fan-out | 122, 51, 22 | -, 199, 55 | 668, 639, 650 |
| | 10 ms cuts, one document shard | 19, 37, 12 | 74, 103, 40 | 591, 544, 593 |
| 2 | 10 ms cuts, lookups always to the same replica | 401, 33, 22 | -, 90, 55 | 1,075, 634, 661 |
| | and every write on the link's goroutine | 32, 23, 24 | 117, 61, 205 | 690, 689, 687 |
| | and those writes, with 100 µs scheduler slices | 50, 22, 16 | 209, 57, 43 | 716, 690, 695 |
| | and four gateways | 53, 39, 28 | 176, 106, 91 | 697, 706, 700 |
| | and each role pinned to its own cores | 17, 13, 20 | 114, 42, 129 | 629, 632, 644 |
| | and pinned, with writes on the links | 15, 12, 9 | 115, 107, 29 | 657, 650, 627 |
| 3 | Large rounds written in parallel (17b50c4) | 46, 17, 22 | 118, 47, 61 | 732, 711, 719 |
| | 100 µs scheduler slices | 26, 20, 24 | 87, 52, 86 | 713, 711, 708 |
| | 1 ms rounds, and 1 to 3 processors for all but documents | 16, 21, 16 | 46, 57, 37 | 675, 686, 674 |
| | 8 processors for each document replica | 19, 25, 20 | 58, 118, 60 | 714, 702, 702 |
| | Pinned, and one document shard | 7.0, 10.9, 6.5 | 19, 29, 17 | 599, 639, 605 |

Kept: 10 ms cuts, parallel writes for rounds of more than six shards, and rounds that grow to 1 ms. The variants were environment switches in a scratch build, a few lines each.

Not kept:
- The same replica for all lookups, scheduler slices, more gateways, more processors: no gain beyond the noise.
- One processor for a graph replica: a checkpoint would then delay its reads by a 10 ms time slice.
- Pinning halves the median, but a node cannot know what else runs on its machine. An operator can do it with `CPUAffinity=`.
- One document shard is the largest single gain, but the benchmark contract asks for several.

Wrong guesses:
- That writing from the loop would help at the peak. It helps a lone read; at the peak, 18 writes of 20 to 50 µs fill the round.
- That a long confirmation means a long network. Under overload on one machine the gateway took its peers for remote, added speculation and bodies,
  and fell to 18,000 reads/s (the first run of block 2). It now never does so on loopback.

## Second series

Zen 5, `local` with 200,000 or 300,000 customers, 5 to 8 s runs. The host's steal time varied from 0.01 to 2.5 cores and moves p99 by a factor of two, so only
neighbouring runs are comparable. Most variants ran twice, alternating; a single figure is a single run. It began at p50 7.4 to 9.1 ms, p99 17 to 28 ms and 18 server cores.

### Where the time went

Histograms inside the gateway, and the kernel's run-queue times (`/proc/*/schedstat`, and a trace of `sched_switch` and `sched_wakeup`):

| Load | Cores, with the generator | Threads waiting for a CPU, mean | Graph round trip p50 / p99, ms | Read p99 ms |
|---|--:|--:|---|--:|
| 200 documents, no writes | 12.1 | 0.6 | 0.39 / 0.89 | 7.4 |
| 200 documents, writes, 20 ms cuts | 15.6 | 2.9 | | 7.9 |
| 200 documents, writes, 10 ms cuts (1.5 cores of steal) | 17.8 | 12 | 0.66 / 4.5 | 27 |
| Everything | 21.6 | 16 | 0.77 / 4.5 | 28 |

- **The tail is the run queue.** With 8 to 11 virtual CPUs idle, 27% of wake-ups were still queued behind a running thread, and behind a search that wait had a p90 of 2 ms.
  It grows much faster than the load, so every core saved anywhere shortens every read.
- **A cache line takes 230 ns from any core to any other.** A thread that slept comes back to cold caches: the gateway's loop spent 43 µs a read, most of it on first touches.
- **A message costs about 70 µs** on both sides together, half of it the two wake-ups, and a commit of a graph replica about 600 µs.
- **Even without writes the median was 4.5 ms**, from the rounds alone.

### Options

| Change | Effect by itself | |
|---|---|---|
| Cheaper search (vector-search.md) | Document replicas 6.3 to 4.6 cores; p99 14.3 to 14.2 ms under more steal | Kept |
| 20 ms cuts instead of 10 | 1.2 to 1.8 fewer cores; p99 17 to 14 ms, and later 8.8 and 13.2 to 6.1 and 8.4; visibility p99 23–33 to 32–48 ms | 15 ms kept |
| Confirming beside the fan-out, which the first series had rejected | p50 5.8 to 5.2 ms at equal steal; 0.25% of reads restart | Kept, while confirmations take under 2 ms |
| Searches after a walk, and bodies, leave between rounds | p99 8.4 and 8.8 to 6.1 and 8.4 ms; 0.4 more cores | Kept |
| Reads that missed a round leave between rounds | p99 6.1 and 8.4 to 7.6 and 7.6 ms; 0.4 more cores. In a long run with steal it fed on itself, and the graph replicas' reads took 1.9 cores instead of 1.3 | Kept, only while the mean round trip is below the interval |
| 3 processors for a gateway instead of 5 | 0.7 fewer cores, half the context switches, the same p99 | Kept |
| A prefetched index for the body cache, prefetched reads, large frames without a copy, no wake-up for a request while a confirmation is due, results after a quarter of an interval, 0.8 ms rounds | Measured only together, and with the urgent searches: graph round trip 0.67 to 0.54 ms, delivery 0.69 to 0.40 ms | Kept |
| Rounds of 0.3 ms plus 30 µs a shard | `peer` at 30,000 reads/s: p99 24 and 16 ms with 0.15 ms rounds, 17 and 17 with 0.5 ms, 17 and 17 with 0.9 ms; 0.35 fewer cores than with 0.15 | Kept |
| The shards' first backups spread over their interval | Before, all 12 graph shards wrote within 18 s, and the p99 of those seconds was 11 to 30 ms against 7 to 13. Not measured alone afterwards | Kept |
| The generator collects garbage every 2.5 s instead of every second | A collection delays about 10 ms of reads, which is 1% of a second. At 5 s, p99 was 7.6 to 8.7 ms against 7.5 to 7.9, and p99.9 was worse: no gain shown | 2.5 s kept, by that arithmetic |
| **Polling**: the loop collects responses three times a round, and `SO_RCVLOWAT` keeps them from waking anything | 1.1 fewer cores, but p50 5.1 to 6.0 ms (6.8 with a timerfd instead of `nanosleep`), because the loop then receives and processes in series. Spinning did not recover that | Built in fada276, removed in 8b3fba4 |
| Every process pinned to its own CPUs | 25% less CPU, from warm caches and fewer interrupts, but p99 49 to 61 ms against 10 to 13: any burst, such as a collection or a commit on all replicas, has nowhere to go | Rejected |
| Only the graph replicas pinned | 0.9 fewer cores; p99 12.5 against 13.1 ms | Rejected |
| 100 µs scheduler slices for all but documents and outbox | Graph replicas wait 30% less; p99 8.0 against 8.4 ms | Within the noise |
| Document replicas at nice 10, or `SCHED_IDLE` | None; with `SCHED_IDLE` the wait only moves to the searches | Rejected |
| Huge pages for the Go heap | None: p99 10.0 and 10.8 against 10.1 and 12.4 ms | Rejected |
| All writes on the loop | 0.5 to 1.1 fewer cores; p50 4.7 against 4.0 ms | Rejected |
| Lookups always to the same replica | None | Rejected |
| Hedging after 1.4 ms instead of 6 | p99 7.0 to 8.1 against 7.5 to 7.9 ms: the waits are as often in the gateway and the generator | Rejected |
| 0.6 ms rounds | p50 0.2 ms lower, 1 more core, the same p99 | Rejected |
| Results at once | None | Rejected |

Wrong guesses: that pinning would shorten the tail because it saves CPU; that saved wake-ups are always saved latency; that the tail came from checkpoints, when it was there in every second.

### The PostgreSQL comparison

`peer` on six cores of the same machine, with 500,000 customers, 4 s runs, and **20 cores for the generator** instead of the comparison's two. At 24,000 reads/s, p99 fell from 44 ms to 8.2–14 ms in six runs,
with 3.7 to 3.9 server cores; at 28,000 it was 11 and 18 ms, and at 30,000 it was 12 to 24. PostgreSQL reaches 12,000 to 18,000 on such cores, so the servers alone may reach 1.3 to 2 times its rate; these runs were short, and did not alternate with it.
With two cores the generator, which also checks every answer, saturates first, near 18,000 reads/s; that is the documented figure.

The servers use 65% of their cores at that limit. Above it, a batch of searches holds a core for over a millisecond, the other processes wait behind it, and their next batches are larger still. Of 3.8 cores, search
takes 1.0, and the gateway's system calls 0.55. Pinning the roles, one processor for the gateway, `SCHED_IDLE` searches and short scheduler slices each moved the wait elsewhere.

## Third series

Five-minute runs at full size had a p99 of 23 to 36 ms, against about 8 in short small runs, and visibility stalls. A system-wide profile at full size showed three causes that short runs lack:

- Discards of deleted files, and a growing page cache: see disk-interference.md.
- **The checker fell behind.** With 4 million customers it needs 1.5 cores, more than its one idle-priority thread. It then started goroutines at normal priority, each with about 0.4 s of work.
  They now have idle priority too, up to a backlog of 262,144 answers. An array for the documents' versions, and five link strides instead of three, make it cheaper.
- The generator scraped the metrics of all 42 nodes at the same moment, every 5 s. The requests are now 5 ms apart.

The priority, the spacing and the first disk change were measured only together, in one run each beside other work: p99 24.6 to 22.3 ms. The generator's garbage collector, the earlier suspect, takes 8 to 21 ms of every 2.6 s, with pauses of up to 5 ms.

Further options, on an otherwise idle Zen 3 with 500,000 customers, 12 s runs. The host had slow phases, in which every variant had a p50 of 7 to 19 ms and a p99 of 26 to 154 ms; the table has the runs outside them.

| Variant | p50 ms | p99 ms | Server cores | |
|---|---|---|---|---|
| Both of the next two changes | 5.3, 5.4 | 56, 21 (medians of the seconds 16, 14) | 17.6, 17.8 | |
| Without: the Go client decodes results of 64 KiB or more on goroutines of their own (d414173) | 4.9 | 11 | 18.3 | No gain; removed in 068cdf1 |
| Without: a replica reuses the goroutines of its searches, whose stack growth took 0.14 cores (f722018) | 5.1, 4.4 | 13, 9.6 | 17.9, 17.5 | No gain; removed in 068cdf1 |
| Walks look 256 edges ahead instead of 2,048 | 5.4 | 14 | 18.2 | Rejected |
| The graph shards' commits spread over 5 ms | 5.1, 4.4 | 12, 9.5 | 17.7, 17.4 | Within the noise |
| The generator sends every 200 µs instead of 30 | 4.5, 4.6 | 10, 9.9 | 17.1, 18.1 | Within the noise |
| 5 processors for a gateway | 4.5, 4.4 | 9.7, 9.2 | 17.9, 18.0 | At most 1 ms for 0.7 cores; rejected |
| No large accounts, as a diagnosis | 4.2, 4.2 | 8.6, 8.3 | 17.4, 17.3 | They cost about 1 ms |

Single runs on a busy Zen 5, against p99 22 ms: a gateway loop that spins for 300 µs before it sleeps, 21 ms; three gateways, 24 ms. Not tried: avoiding Go's monitor thread, which each fsync wakes (0.55 cores in all).

**The host decides the tail.** The seconds of one five-minute run, by the CPU time that the host withheld in them:

| Withheld, cores | Under 0.1 | 0.1–0.5 | 0.5–1.5 | 1.5–3 | Over 3 |
|---|--:|--:|--:|--:|--:|
| Median p99 of a second, ms | 14 | 16 | 36 | 37 | 54 |
| Median slowest visibility, ms | 37 | 45 | 61 | 60 | 74 |
| The same while deleted files are being freed | 45 | 65 | 72 | 76 | 88 |

All five-minute runs at full size after these changes, by steal time:

| Host | Commit | Steal time, cores | p50 ms | p99 ms | p99.9 ms | Visibility p99 ms |
|---|---|---|---|---|---|---|
| Zen 3 | c7ce7ca | 0.00, 0.02, 0.15 | 4.5, 4.8, 4.9 | 10, 11, 13 | 15, 16, 22 | 40, 41, 41 |
| Zen 5 | aad6cd5 | 0.4, 0.7 | 5.6, 8.2 | 20, 52 | 31, 83 | 51, 76 |
| Zen 5 | c7ce7ca | 0.7, 0.9, 2.2 | 11, 11, 25 | 44, 42, 211 | 63, 65, ∞ | 62, 61, 108 |
| Zen 5 | 9e4b41a | 1.9 | 10.5 | 67 | 100 | 80 |

So on a quiet host a long run at full size is no slower than a short one with a quarter of the data. The two hosts also differ in their processor, so the table alone does not isolate steal time; the seconds of one run, above, do.
The results of a further Zen 3 series, of aad6cd5, were lost unread.

## What is left

On a quiet host a read now takes 2.7 ms in the gateway at the median and 5.4 at p99, and the generator's sending, decoding and collections add 1 and 2.3 ms. Of the 2.7 ms, 2.6 are the three
dependent rounds of the walk. Shorter rounds need more messages, whose wake-ups lengthen the tail by as much as the rounds gain.

So 5 ms needs fewer processes for each round. One process that hosts all of a machine's graph replicas, behind one connection, would need 2 messages a round instead of 12. It was not built, because
the fault model and the benchmark treat each replica as a process that fails alone. A cache of walks in the gateway would help only the hot keys, and p99 consists of the others.
