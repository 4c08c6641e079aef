# One client's effect on the others

**Problem.** Beside a client with 16 MB pages, the other clients' p99 was 110 to 145 ms against 3, and at the full rate on 16 CPUs 7,199 of their reads were refused. A slow start for each client had not
helped (gateway-admission.md). Under overload from 2,000 clients, goodput was half of the capacity. No run in this entry had a wrong answer.

## Large reads

Execution traces of a gateway (8 CPUs, two processors, 8,000 reads/s) showed four causes at once, which is why removing any one had changed nothing.

| Finding | Evidence | Change |
|---|---|---|
| The large loop had no goroutine either, so its steps ran on whichever goroutine had an input: one that reads a store's responses for the main loop, or the watcher of publications | Runs of 30 to 50 ms under `postResponse` | Its steps run on goroutines of their own |
| A step, an encode, a conversion to JSON and the decoding of a 3.2 MiB request could take every processor. Go then polls the network only every 10 ms | Goroutines that ran for over 3 ms at a time filled 0.9 to 1.3 s of a 1.2 s trace | One lock for all such work, so it takes one processor |
| A page grew by `append`, which copied it five times in all. A copy cannot be preempted, and 16 MB into new memory take 10 to 95 ms on this virtual machine, against 1 ms into touched memory | `memmove` was 30 to 40% of the profile; the longest runs were in `appendStep` | A large page is a list of parts, and its encoder yields between them |
| A child of 1,000,000 bytes fits the main loop's limit of 1 MiB, so each of 500 walks fetched one over the main links before it moved | By reading | A round that needs over half of the limit moves the read before it is sent |

Wrong guess: that the pauses of the garbage collector were the main cause. They were at most 10 ms, and two to five a second; its assists took up to 24 ms.

The changes were not measured separately. Rejected without a trial: a second process for large reads, which would need the client's socket; and a duty cycle, which halves their throughput but does not shorten one stall.

`local` with 200,000 customers at the full rate on a quiet 32-core Zen 3, 3 s for each client, one run. The others' p99 in ms, against 7.5 without one:

| `deleted-edges` | `old-lease` | `large-children` | `large-pages` | `large-k` | `repeated-filter` | `stalled-http` | `stalled-stream` | `oversized-appends` |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 12 | 8.8 | 12 | 14 | 9.2 | 9.5 | 15; 18 in a later run | 18 | 56; 11 after the next paragraph's change |

So the two stalled clients still miss twice the normal, in their first second, in which the gateway's memory grows by about 1 GB. On 8 CPUs, where a gateway has two processors and the machine has no idle one, the gain is only
from 94–119 ms to 60–71 (single runs, the later with 0.4 cores of steal time).

The first version of the last change reserved twice each round. One default read then took 3.1 s beside `stalled-http`, probably a large account's walk that had moved to the large loop and waited there for 100 connections' turns.
A read that really is large still waits like that.

**A fault of the benchmark.** Beside `oversized-appends` one second had a p99 of 70 ms, also for leased reads, which no append can delay. The offender runs in the generator's process and copied its 61 MiB for each call. It no longer does.

## The onset of overload

The onset had become 1 s so that a cold gateway refuses nothing. Now it is three periods of 100 ms without a shrinking queue, if the queue then holds 500 ms of work at the recent peak throughput. At three times the capacity that is
after 0.3 s. The first version asked for 250 ms at the current throughput. A stall lowers that, so runs with steal time, and `local-per-shard`, refused 3,300 to 21,000 reads in their warm-up. Afterwards 12 runs with up to 4.3 cores of steal time refused none.

| Exception for a cold gateway | Outcome |
|---|---|
| Periods in which the throughput rises by 10% | Passes the simulation. A real cold gateway under the whole load refused 7,531 reads, and two with half each 3,639 |
| For 1 s after a period with more cache misses than reads, the queue may hold 2 s | Kept. No refusal, but one cold gateway that gets all 30,000 reads/s answers in up to 450 ms for 2 s. With its usual half, p99.9 over 2.5 s was 22 ms |

## Permits for distant stores

512 more permits for each 10 ms of round trip put 85 ms of work at stores that were 40 ms away. Now the extra permits are the reads in transit by Little's law: rounds a second times the lowest round trip. So the stores' queue is
512 reads at any distance, and a walk of several rounds gets as many permits as it needs. In the simulation at 40 ms, another client's slowest read beside a burst fell from 203 ms to under 170.

The slowest execution under overload then was 101 ms. Reads that a confirmation released together formed one batch for one replica; with the cap of 64 that queued reads already had, it is 88 ms. A cap of 32 made it worse (131 ms).

Not built: a limit that follows the stores' queueing delay, as in TCP Vegas. It would also shorten answers at a capacity of 1,000 reads/s, which take 1 s. But it needs the latency without load, and if a link slows down during overload, it shrinks to its
floor and stays there.

## Refusals that use up the capacity

With few clients, one message carries many refusals. With 2,000, each costs a receive and a send, and three times the capacity means two refusals for each answer. So the Go client refuses most of the excess itself.

| Option | Outcome |
|---|---|
| A probability from the recent share of refusals | Not built: it goes on refusing for seconds after the overload |
| No reads for a fixed time after a refusal | Not built: a time that helps with 20 reads/s from a client lets the queue run empty with 20,000 |
| The next 8 reads for that gateway, within 500 ms, once the retry budget is empty | Kept. It ends with the overload, and costs a fast client almost nothing |

Servers on 3 CPUs, 50,000 customers, single runs; goodput in the first and second half, in percent of the capacity with 2 clients:

| Clients | Before | After |
|---|---|---|
| 2 | 87, 89 | 91, 102 |
| 64 | 57, 66 | 94, 105 |
| 2,000 | 18, 8, with timeouts and dropped connections | 51, 74 |

On 4 CPUs of the Zen 3, with a capacity of 20,800 reads/s and a punctual generator (one run):

| Clients | Goodput, % | Refusal p50 ms | Refusal p99 ms |
|---|---|---|---|
| 2 | 103, 95 | 12, 16 | 92, 106 |
| 64 | 92, 98 | 2.8, 0.6 | 78, 70 |
| 2,000 | 84, 90 | 0.5, 0.2 | 190, 133 |

The first half of a scenario includes the onset, and for 2,000 clients their 4,000 new connections. The p99 of refusals misses 50 ms. A refusal takes no time in the gateway's queue, but the gateway shares its CPUs with saturated stores
(it got 0.4 cores in a profile on 3 CPUs), and the refusal follows the answers that are in the stream before it.

## An outage that looked like overload

Seed 9 of `random` at the full size, and then a plain restart of both graph hosts at the full rate, gave 135,169 and 21,814 `OVERLOADED`. A host that loads its shards has no free processor, so it refuses each query only after tens of milliseconds. Those reads, which clients
also repeat on the second gateway, held every permit.

| Option | Refusals in the restart |
|---|---|
| Retries of a query back off from 5 to 80 ms (kept) | 17,056 |
| A circuit breaker with trial queries | Not built: after a recovery under a light load it fails reads that would succeed |
| While reads wait for a permit, a shard's last error of the past 250 ms replaces its queries (kept) | 0 |

The price is that a saturated gateway may name a shard for up to 250 ms after its return.

## Unsent results

One stalled stream could reach the gateway's limit alone, because executed reads gave up their permits while they waited for a confirmation, and then became unsent together. Now they count
towards their caller's 32 MiB. They block only default reads, so a leased read does not wait for a coordinator failover.

Wrong guess: that this makes the cap of half the limit for each caller needless. Without it, `TestClientThatStopsReadingIsRefusedAlone` failed 3 of 10 runs under the race detector. The size of an executing read's result is not known when it starts,
and 512 or more of up to 1 MiB can exceed the gateway's limit. The cap is back.

## Staleness errors that blamed the coordinators

Seed 1801 of `random` at the full rate had 32 of them, with a staleness of 1.67 s. It corrupts a document shard, and kills the coordinator leader before its next proposal, which comes when the shard returns. The new leader found no shard behind, and named its own
group. Now a leader that is younger than half of the lag names nothing for 500 ms, so gateways keep the shard's name. A unit test shows this; the seed was not run again at that rate.

Earlier, one bounded read, at the end of a shard's outage on a starved machine, named the coordinators. Its log is lost, but one path gives exactly that: the publication that ends the outage overtakes the read's confirmation, so the gateway knows only the old
staleness. It confirmed again only if that publication had no blocker, and a commit of over 100 ms is one. Now it always confirms again, at most three times.

## Single faults at the full rate

`single-faults` on `local` with 200,000 customers, on a quiet 32-core Zen 3, one run. The windows were 2.5 s instead of 10 s, which makes a p99.9 higher. It was 9.2 ms without a fault, and no read failed in these:

| p99.9 ms | Gateway | Feature | Graph | Document | Coordinator follower | Coordinator leader | Sequencer leader | Sequencer follower |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Kill | 18 | 18 | 23 | 14 | 14 | 16 | 9.2 | 8.6 |
| Pause | 20 | 8.4 | 12 | 18 | 8.4 | 176 | 9.6 | 12 |
| Cut off | 21 | 9.1 | 9.6 | 10 | 11 | 182 | 12 | 9.5 |

In a coordinator failover the slowest default read took 214 ms. The slowest leased or bounded read took 47 ms, against 13 after a kill, so these do notice the backlog that a new leader releases.
