# Read latency at the peak

The target is p99 <= 5 ms at 30,000 reads/s and 50,000 events/s on 32 cores. **It is missed by a factor of ten on Zen 5, and of forty or more over five minutes on Zen 3**; the current
figures are in docs/performance.md. This entry has the roofline, the profile and the attempts.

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
about as much for Raft. So the roofline is about 8 cores. We use 15 to 16 on Zen 5 and 21 on Zen 3 (AVX2), and the generator 4 more.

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

## Attempts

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

## What is left

Fewer messages would need fewer processes: 12 graph shards on one machine each get 2 or 3 lookups a message. Replicas that poll instead of
sleeping would need a core each. Search could keep its tables warm on dedicated cores. None of these was built.

Not explained: on Zen 3 at 30,000 reads/s the document replicas use 10.4 cores, against 9.0 on the baseline. They have more processors now, and the two-bit sketches were tuned
only with VNNI.
