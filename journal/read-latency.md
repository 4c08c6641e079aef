# Where a read's latency goes

**Problem.** On `local` a read has about 0.2 ms of work on its critical path, a median of 2.3 ms and a p99 of 6 to 9.

Figures are single runs of 3 to 5 s with 100,000 customers, on 32 otherwise idle virtual CPUs of a Zen 3. The p99 of one setting varies by about 0.5 ms. No run had a wrong answer.
The variants were patches of a few lines, and are not committed.

## By stage

A patch stamped each write to shared memory, each message of a loop and each read. 30,000 reads/s, in µs:

| Stage | p50 | p90 | p99 |
|---|--:|--:|--:|
| From a write until the other process reads it, on any of the links | 45–95 | 250–450 | 840–1,700 |
| A graph host's batch; its round trip | 95; 530 | 280; 1,300 | 1,400; 3,400 |
| A document host's batch of 4 searches; its round trip | 330; 760 | 780; 1,500 | 1,500; 3,400 |
| A confirmation | 400 | 1,000 | 2,700 |
| A read within the gateway | 1,630 | 3,300 | 8,300 |

The tracing itself lengthened the tail. A wake-up across idle CPUs takes 18 µs ([shared-memory.md](shared-memory.md)). But by `schedstat` about five threads were waiting in the kernel's run queues at any time, beside 20 idle CPUs.
**The tail is the kernel queueing woken threads behind running ones,** four to eight times a read. The confirmation is not on the critical path. Of the slowest reads in a pinned run, 15% had a filter, 7% looked up a body and 6% were restarted.

## Each change alone

| Variant | p50 ms | p99 ms | Server cores | Gateway cores | |
|---|--:|--:|--:|--:|---|
| 100 µs between messages, two processors | 2.2, 2.3 | 6.0, 6.9 | 8.5, 9.3 | 2.1, 2.2 | Before |
| 40 µs | 1.9 | 5.5 | 9.1 | 2.5 | Kept, as 50 µs from 12 cores on. The rows below have that |
| 20 µs, and no wait for tokens to accumulate | 1.9 | 5.4 | 9.7 | 2.6 | No further gain |
| Each process on its own CPUs | 1.3 | 4.4 | 8.8 | 2.5 | Not kept; see [preferred CPUs](cpu-pinning.md) |
| The generator's checker yields to any thread that wakes | 2.0 | 5.1 | 9.7 | 2.6 | Kept. It runs for 5 ms of every 20 |
| The checker runs every 2 ms instead | 2.1 | 5.9 | 9.6 | 2.5 | No |
| Long time slices for document hosts, or short ones for gateways, beside that checker | 1.9–2.0 | 5.0–5.1 | 9.4–9.9 | 2.6–2.7 | No gain |
| Fewer processors for the hosts | 1.7 | 6.1 | 9.2 | 2.6 | No |
| One processor for a gateway | 1.5 | 6.0 | 8.5 | 1.7 | Only at low load; see below |
| And it polls without sleeping | 1.4 | 5.7 | 8.7 | 2.0 | No |
| At 100 µs, hosts and coordinators wait in a futex without giving up their processor | 2.3 | 8.6 | 7.8 | 2.0 | No: other goroutines then waited up to 30 ms |

Wrong guesses: that a pipe's wake-up pulls the reader onto the writer's CPU, for a futex had the same delays; and that scheduler priorities could replace placement.

## One processor

With two processors, the idle one waits in the poller and is woken for every input, only to leave it in the loop's inbox. One processor saves a third of a gateway's CPU time. A scaler that kept it up to 95% and
tried it again at intervals was built and dropped:

- CPU time does not show saturation on a busy machine. On `peer` at 48,000 reads/s the one thread ran for 80% and waited for a CPU for 18%, and the p99 was 94 ms against 14 with two.
- A saturated single processor rarely reaches the poller, so responses wait for tens of milliseconds behind new requests.

So a gateway has one processor only below 0.68 cores, and adds one at once for a large read, or for 64 reads in flight. Without the latter, a cold `peer` once had a p99 of 274 ms against 42. On `peer` at 15,000 reads/s that is 0.6 cores against 0.8.
A poller of our own for each loop would have that gain at every load. It was not built, because neither the simulation nor the race detector could run it.

## A saturated loop that looked 60% busy

On `peer` the p99 passed 10 ms between 40,000 and 48,000 reads/s, with a core idle. The gateway used 1.0 cores, and a round trip to the feature host took 6 ms, so the loop was the limit. But a second loop never started:
only steps count as its load, and they are 0.35 cores at 15,000 reads/s of `local`, 0.5 at 40,000 of `peer` and 0.6 to 0.7 at saturation. The rest of the same goroutine's time is decoding and writing. Steps now count as 65% of a loop's time.

These runs were on another, slower host, and several were disturbed by steal time. `peer`, as p50 and p99 in ms:

| Loops, and the interval of each | 15,000 reads/s | 40,000 | 48,000 | 54,000 |
|---|---|---|---|---|
| One, 50 µs | 1.1, 3.3 | 166, 223 (steal time) | Refusals | Refusals |
| Two from 40,000 on, 50 µs | 1.1, 4.1 | 12, 67 | 93, 270 | 34, 124 |
| Two, 100 µs, and more with a queueing delay | 1.3, 3.6 | 4.4, 20 | 18, 59 | 225, 500 |

So a second loop adds capacity, and a short interval takes it away where no core is idle. The interval is therefore 100 µs up to six cores, and the loops share it. **That combination was not itself measured.**

**Rooflines.** On six cores a read of `peer` takes 104 µs at saturation, 60 of them the search, which bounds the rate at 57,000. 3.5 times PostgreSQL's 15,500 is 54,000, which needs 94% utilization within 10 ms.
On `local`, 109,000 reads/s took 19.3 server cores and 6.4 for the generator, so 150,000 need 35 of the 32 hardware threads. Both targets need a cheaper search.

## Interfaces

One run of `BenchmarkInterfaces` with 64 callers and 6,000 reads each, on a busy Zen 3, in gateway µs a read: the Go client 120 (named features 197), unary gRPC 255 (290), HTTP 333 (382), and Python's asyncio 90,
threads 183 and pinned threads 130. Threads thus cost 1.5 times the Go client, against 2.5 earlier on a Zen 5. Their cost was the wake-ups of a low rate, so the single processor is the likely cause, which was not isolated.
The command line was not timed. HTTP is now the worst gap.

## `local` at `6d56da25`

Runs of 15 s with 4 million customers on a quiet machine, in this order. None had an error or a violation.

| Commit | p50, ms | p99 | Visibility p99 | Cores | Of those: documents, gateway | Steal |
|---|--:|--:|--:|--:|---|--:|
| `1f8b8a7` | 2.3 | 10.6 | 36 | 11.6 | 3.7, 3.6 | 0.1 |
| `6d56da25` | 1.9 | 5.8 | 47 | 10.9 | 3.9, 2.7 | 0.3 |
| `6d56da25` | 2.1 | 5.8 | 33 | 9.3 | 3.5, 2.3 | 0.0 |
| `6d56da25` | 2.1 | 7.3 | 37 | 9.3 | 3.6, 2.2 | 0.2 |

The release ran only once; an earlier run of it had a p99 of 6.2 ms. Document hosts took 3.1 to 3.3 cores before the one search queue, on another day.

## `peer` at `2b1060d3`

Read p99 in ms in steps of 5 s on six cores. The first three runs alternated with PostgreSQL, which served 15,719, 12,360 and 12,291 reads/s, and had up to 2.8 cores of steal time.
The others alternated with `e478e9ab` on another machine, without steal time. No run had a violation.

| Commit | 15,000 | 32,000 | 36,000 | 40,000 | 44,000 |
|---|--:|--:|--:|--:|--:|
| `2b1060d3` | 6.9 | | 7.3 | 287 | 266 |
| `2b1060d3` | 130 | | refusals | refusals | refusals |
| `2b1060d3` | 4.2 | | 50 | 152 | refusals |
| `e478e9ab` | 4.4 | 13.7 | 36 | 56 | 106 |
| `2b1060d3` | 4.5 | 10.5 | 21 | 28 | 65 |
| `e478e9ab` | 4.2 | 9.5 | 18 | 18 | 43 |
| `2b1060d3` | 2.8 | 7.0 | 5.3 | 16 | 22 |
| `e478e9ab` | 3.5 | 6.2 | 6.9 | 7.5 | 9.7 |
| `2b1060d3` | 3.0 | 4.7 | 26 | 11 | 28 |

The runs of one commit differ more than the commits do, so the earlier 2.6 times was a good run. Document hosts take half of the CPU.
