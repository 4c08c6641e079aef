# The gateway's loop

**Problem.** At a358601 a read cost 590 µs and its p99 was 10 to 13 ms. The executor was one struct with 96 methods and 62 constants in coupled controllers, a read changed goroutines four times
inside the gateway, and one policy for loopback and another for networks meant that CI did not run production's code. The older gateway-*.md entries describe that executor.

Unless a row says otherwise, figures are from `local` at 30,000 reads/s and 50,000 events/s with 150,000 to 500,000 customers, 4 to 6 s after a 3 s warm-up, on 32 virtual CPUs of a Zen 3 (AVX2). Most are single
runs on different hosts, so compare only within a table. No run had a wrong answer. release-comparison.md has the long runs, and gateway-pacing.md the later changes to the rounds and the driver.

## The prototype that set the direction

A throwaway patch on a358601, with 4M customers; rows are cumulative medians of three short runs:

| Step | Server cores | p50 ms | p99 ms |
|---|--:|--:|--:|
| a358601 | 17.4 | 6.7 | 20 |
| One process for each copy of a store, one partition | 11.0 | 6.5 | 15 |
| Each process on its own CPUs | 11.6 | 2.9 | 8.1 |
| The walk in the graph store | 10.4 | 2.3 | 7.0 |
| Send when the link is free | 12.2 | 1.9 | 5.7 |
| Recent bodies with the hits; minor merges | 10.9 | 1.5 | 4.8 |
| 200 to 500 µs between messages | 9.7 | 1.6 | 4.7 |

## Who runs the loop

| Option | Outcome |
|---|---|
| A goroutine with an inbox | The old design: a wake-up on the way in and one on the way out. |
| Whoever has an input takes a mutex, runs a step, and writes the output after unlocking (1e95df7) | A lock convoy. A waiter sleeps, and each wake-up may queue behind a search on its CPU. With 4M customers p50 5.7 and p99 20 ms on a quiet host, worse than a358601; `local-split` and `local-per-shard` collapsed (p50 0.5 to 1 s). Replaced. |
| The same, but a goroutine that finds the loop running leaves its input and returns (8dc196a) | Kept. `local-split` fell from p50 999 to 6.5 ms. The runner passes the loop on after three inboxes, or its own socket would starve. |
| An epoll thread of our own | Not built: it needs non-blocking TLS reads, sockets outside Go's poller and a second path for gRPC streams. Four gateways with `GOMAXPROCS=1` stand in for it below. |

One loop against several, before and after 8dc196a:

| Gateways × processors | Before: p50, p99 ms; gateway cores | After |
|---|---|---|
| 2 × 5 or 6 | 3.7, 9.2; 3.3 | 3.5, 11; 3.1 |
| 2 × 2 | 3.7, 9.5; 2.5 | 2.7, 6.7; 2.4 |
| 4 × 1, with rounds further apart | 2.7, 6.7; 2.1 | 2.3, 5.8; 2.5 |

Single-threaded loops are the fastest at this rate, by 0.4 ms at the median, but cost 0.7 more cores in all, and one saturates at 12,000 to 14,000 reads/s with no room for TLS, HTTP or a collection.
Three alternating runs gave p99 8.1 to 8.7 ms with five processors and 6.8 to 7.7 with three, and 0.4 fewer cores. The default on this machine is four, so that unary and HTTP callers have room; that value is not measured by itself.

## Message spacing

A send costs about 31 µs here, mostly the wake-up of the receiver, and an exchange about 110 µs in both processes together. One token bucket charges each message to a server, so a lone read never waits.

| Charge for a message | p50 ms | p99 ms | Server cores |
|---|---|---|---|
| None (with the mutex, before the rule below) | 248 | Refusals | 11.0 |
| 60 µs, three runs | 2.5–2.7 | 6.7–7.2 | 10.1–10.3 |
| 100 µs, alternating with those (kept) | 2.8–3.0 | 6.8–7.7 | 8.7–9.3 |

A round is charged at most eight messages, because with a process for each shard 18 messages made every hop wait 1.8 ms.

Wrong guess: that the bucket was enough. A peer that needs longer for a small message than the bucket's period never catches up, and its socket holds a queue of small messages. It happened twice: a document host answered
7,600 of 10,000 reads/s in batches of two, and confirmations fell 2.5 s behind, with `COORDINATOR_UNAVAILABLE`. Now a link with an unanswered message is busy for a fraction of its round trip (1d7e5ca, 4256bc6), so a slow peer gets larger batches.

## Large reads

A read's size is known only as its results arrive. Suspending a large read keeps its memory and can deadlock, and a second class inside one loop needs its own queue, slots and links. So a read that exceeds its work limit is dropped
and starts again in a second instance of the same loop, with few slots and its own connections. That costs it at most the first MiB twice.

## Routing

Shards with equal routes form a group, and a search is one query for each group. So a hedge always has a host that can take the whole query, also while shards move or one lags, and no query is ever split.

A walk goes to the host only if that holds most of the shards. With 3 of 12, lookups from the gateway used 14.2 to 14.8 cores against 14.3 to 14.9, and had the lower p99, in three pairs of runs.

## Speculation

A default read always starts beside its confirmation, unless confirmations are overdue. It takes the proposed generation if the mean commit time says that this will be published within a round trip, and otherwise the published one.
On one machine 1 to 2% of reads restart; between machines 12%.

Two wrong answers came with it, both found by review or simulation and never in a cluster run. A trusted lease above the known published generation was moved to that generation by the predictor (709bed4).
And a read was released at a proposal that publication had skipped, which with staged transactions can be half of one (559c756).

## Document bodies

Bodies of the last 128 generations come with the hits, because otherwise about 7% of reads (computed) need a second round for a version that is new to the cache.

Two mistakes made a new gateway refuse up to half of its reads for 3 s. Including all bodies while the cache was cold moved over three times the bytes of fetching the missing ones (af23c76). And after a load every document is recent,
so all bodies kept coming although they were cached; a result now carries at most 4 KiB of them (dbe4634). The first fix alone changed nothing, and only a profile of the first two seconds showed the second cause.

## Roofline and what remains

With the unit costs measured in place on this hardware, where caches are cold at every batch:

| Work at the peak | Unit cost | Cores |
|---|---|--:|
| Search: about 5,500 cache lines | 76 µs | 2.3 |
| 20,000 exchanges a second with servers | 110 µs | 2.2 |
| Gateway: decoding, state, and 21 KB copied twice | 45 µs | 1.4 |
| Messages from clients, about 20,000 a second (estimated) | 30 µs | 0.6 |
| Feature lookup and walk | 10 µs | 0.3 |
| 50,000 events/s, replicated | | 2.0 |
| Sum | | 8.8 |

The measured 8.7 to 9.3 cores are that sum, so the next gain must lower a unit cost. A gateway's profile at 10,000 reads/s: system calls 40%, the scheduler 14%, copying and prefetching bodies 10%, parsing hits 5%.
Decoding the vector in one copy, a fast path for hits and prefetching a batch's reads (1c27798) were not measured separately.

Latency, as spans inside the gateway (p50 and p99, ms): features 0.7 and 2.2, graph 0.9 and 2.5 to 4.3, documents 1.4 and 3.4. A lookup takes microseconds, so the spans of features and graph are the spacing and two wake-ups.
The client adds 1 ms at the median. Most of the tail is threads that wait for a CPU while others are idle: see cpu-pinning.md.

Not tried: spacing requests in the client, which sends nearly one message a read; `writev` from the cache; one system call for all TLS records of a message.

## Found by the full test suite

- A client that never read one stream reached the gateway's limit of unsent results alone, and its connection was closed under its other calls. One caller now counts for at most half of that limit (dc97962).
- A `max_staleness` read fell back to a lagging replica's generation while a fresher replica was merely slow. It now waits until no replica works (09d458b).
- The Go client ended an append outside a stream after one failed probe of 300 ms, although no other node can take it over (3bf084e).
