# Which message leaves next

**Problem.** With common rounds (gateway-loop.md), `local` had a p50 of 2.8 and a p99 of 7.4 to 8.1 ms, and `local-per-shard` twice the p99 of a358601.

Figures are p50 and p99 in ms, and server cores, from `local` with 200,000 customers, 4 or 5 s a run, on 32 virtual CPUs of a Zen 3. Each table is from one host, and hosts differ by about 15%, so compare only within a
table. Most are single runs; those with more than half a core of steal time are left out unless marked. No run had a wrong answer.

## Where the tail was

Spans inside the gateway, for the median reads and the slowest 2%:

| Reads | Total | Features | Graph | Documents | Documents end last | Has a filter | Restarted |
|---|--:|--:|--:|--:|--:|--:|--:|
| Median | 1.9 | 0.9 | 1.1 | 1.7 | 79% | 3% | 3% |
| Slowest 2% | 6.9 | 1.6 | 2.4 | 4.8 | 89% | 48% | 27% |

So the search decides, and the tail is reads with a second round. Another 1.2 ms passes outside the gateway. Nearly every part grows with the batch, which makes the period of the rounds the lever.
In a scheduler trace (2.5 cores of steal time), only a fifth of the wake-ups went to an idle CPU, although 17 were idle.

## What failed

| Attempt | p50 | p99 | Cores | Why |
|---|--:|--:|--:|---|
| Unchanged, two runs | 2.9–3.1 | 7.2–7.6 | 9.0–9.8 | |
| Scheduler slices of 100 µs, for the short roles or for all, four runs | 3.1–3.4 | 8.1–8.6 | 9.2–9.9 | No effect, now also on a quiet host |
| One processor for a gateway | 2.3 | 8.8 | 7.4 | 85% busy; on the next host it saturated (3.3, 22) |
| Common rounds at 50 µs a message | 2.4 | 6.3 | 10.3 | Buys latency with CPU |

One processor suggested an epoll thread of our own. A throwaway prototype took the sockets out of Go's poller, and ran their readers as coroutines on one goroutine:

| Gateway | p50 | p99 | Gateway cores |
|---|--:|--:|--:|
| Unchanged | 3.2 | 8.7 | 3.1 |
| Two processors | 3.2 | 11 | 2.6 |
| Own epoll, everything on that thread | 3.6 | 16 | 1.8 |
| Own epoll, results written by another goroutine | 3.1 | 8.1 | 2.6 |

Wrong guess: that the gain of one processor came from locality. It came from saturation, which batches by itself, and one thread cannot carry 15,000 reads/s with slack. `local-per-shard` collapsed (p99 150 ms).

## Least slack first

A token goes to the batch whose oldest read, less the host's mean round trip, is earliest. The slow store then gets small batches until it is no longer last, and a second round or a hedge goes first.

| Change, cumulative | p50 | p99 | Cores | Restarts/s | Messages/s: features, graph, documents |
|---|--:|--:|--:|--:|---|
| Common rounds, 100 µs | 2.85 | 7.8 | 8.6 | 209 | 2,060, 2,050, 2,080 |
| Least slack, 100 µs, a longer horizon for proposals | 2.8 | 9.2 | 9.2 | 147 | 1,730, 2,060, 2,960 |
| 70 µs, three processors | 2.1 | 6.4 | 8.9 | 60 | 2,570, 2,920, 3,970 |

| On the next host | p50 | p99 | Cores |
|---|--:|--:|--:|
| The last row above | 2.2 | 6.0 | 9.8 |
| The loop is not reserved for a goroutine that has yet to start | 2.1 | 6.1 | 10.0 |
| 50 µs | 1.8 | 5.9 | 9.9 |

At an equal message rate the order alone gained only inside the gateway (the documents' median span fell from 1.4 to 1.2 ms). Most of the gain is the shorter interval, of which least slack makes better use: common rounds needed 50 µs for 2.4 ms.
**Choice: 70 µs.** It costs about one core on the Zen 3 and three on a Zen 5, where the faster loop sleeps and wakes more often. The p99 ranks above reads per core, and on few cores the busy loop batches by itself.

A read now takes the proposed generation if its publication is expected before the read would end anyway, not only before the confirmation returns. Huge pages for the gateway's first 512 MiB of heap gained 5 to 13% of the
median in two pairs of runs (2.18 to 1.97 ms, and 4.6 to 4.0 at 60,000 reads/s), and nothing clear in two earlier runs.

Strict priority could starve others behind one old read, so an age counts for at most 2 ms, and a full batch needs no token.

## A process for each shard

a358601 has 4.2 and 9.5 ms on 16.1 cores. These rows are from four hosts.

| Gateway | p50 | p99 | Cores |
|---|--:|--:|--:|
| Common rounds of 800 µs, two processors | 6.9 | 22 | 16.2 |
| Four processors | 6.9 | 19 | 16.7 |
| Least slack for each message, 100 or 60 µs | 9.9–12 | 21–49 | 13.8–16.6 |
| The same, 50 µs, with the loop not reserved | 5.8–6.9 | 17–21 | 16.9 |
| Least slack for each store | 6.1–6.7 | 18, or refusals | 16.1–16.7 |
| A round of 8 or more messages takes all others along | 4.5, once 8.3 (0.7 cores of steal time) | 11, once 745 | 17.6 |
| And is written by several goroutines (kept) | 4.2–4.8 | 10–13 | 17.7–18.2 |
| Or the loop stays on one goroutine, which passes on its output | 4.7 | 12 | 17.6–17.9 |

Wrong guess: that staggered messages would smooth the load. A walk's next round needs several hosts, so it waits for the last of them, and the starved confirmations quadrupled the restarts.
The regression had three causes: two processors, a loop that stood still while the goroutine to which it had been passed waited for a CPU, and 18 writes in series.

## Roofline

At 30,000 reads/s on the Zen 3: the searches take 3.3 cores, 28,000 exchanges a second with servers 3.1, the gateways' own work 1.4, messages from clients 0.6, lookups and walks 0.3, and the events 2.0. The sum, 10.7, is what is measured.
Eight cores need half the messages, which is the p99 of 7.8 ms above.

A loop spends about 27 µs on a read, half of it merging hits and finding their bodies, so two gateways saturate near 75,000 to 90,000 reads/s. At 90,000 the servers and the generator also use 22 to 23 of the 32 hardware threads, and the generator is 9 to 25 ms late.
Not built: comparing ids inside the cache's index, which would save an estimated 12% of the loop.
