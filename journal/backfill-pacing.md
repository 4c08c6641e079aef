# Backfill pacing

## Problem

Every store applies generations in order, so each admitted backfill event delays the live events behind it. The sequencer
must use at least 70% of a slow store's spare apply rate and keep live visibility under 250 ms at p99. It knows neither the
store's rate nor the live load on it; it sees only the watermark.

## Design

A window limits the backfill events in cuts above the watermark. The window is the number of events that passed the
watermark in the last T. If a cut needs L to reach the watermark, a window W delivers W·T/L in that time, so it grows
while L < T and shrinks otherwise. It cannot exceed what the stores really applied in T, and it has no gain to tune. One
chunk may always be outstanding, and 250 events/s are admitted even if the watermark stops.

## Options

A real cluster (`genpin-bench run --profile local --faults backfill`) used 99% of the spare rate with a visibility p99 of 174 and 184 ms in two runs.

The other figures are from the simulation in `sequencer/pacer_test.go`, not from a cluster: 12 shards, a cut every 5 ms, 9,000 live
events/s, chunks of 1,000. A cell is the p99 from cut to watermark in ms, and the share of the spare rate that was used.
A column gives the apply rate, and the time to the watermark when nothing is queued.

| Rule | 55k/s, 10 ms | 55k/s, 30 ms | 55k/s, 60 ms | 20k/s, 30 ms | 1M/s, 20 ms |
|---|---|---|---|---|---|
| T = 80 ms (`0a73a36`) | 114, 96% | 93, 70% | 83, 26% | 105, 91% | 91, 73% |
| T = 120 ms | 134, 97% | 130, 83% | 160, 67% | 195, 97% | 163, 86% |
| T = 80 ms, a quarter of the window per cut | 108, 99% | 108, 98% | 83, 26% | 105, 91% | 95, 99% |
| **T = 100 ms, a quarter per cut** (`cb24f0c`) | 124, 100% | 135, 99% | 116, 96% | 190, 98% | 118, 100% |
| T = 100 ms, an eighth per cut | 117, 100% | 117, 99% | 116, 98% | 190, 98% | 111, 99% |
| T = 120 ms, a quarter per cut | 140, 100% | 146, 99% | 142, 98% | 197, 99% | 143, 100% |
| T = 100 ms, a quarter per cut, one more chunk | 161, 100% | 163, 100% | 158, 99% | 288, 100% | 120, 100% |

The first version put a whole window into one cut. The watermark passes a generation only as a whole, so the stores were
idle for one feedback delay in every cycle. Limiting each cut to part of the window gained more than a longer T did. An
eighth is slightly better here, but the window would shrink whenever cuts are more than T/8 = 12.5 ms apart; a quarter
tolerates 25 ms.

## Read latency

The window protects visibility, not reads: at 30,000 reads/s a backfill multiplied the read p99 by 2.3 to 2.6. We expected apply bursts to block lookups. A profile showed CPU instead.
At about 190,000 edges/s on 8 cores, decoding and converting chunks took 0.44 cores, the Raft writers 0.48 with the live load, building chunks in the client 0.2, and applying 0.2. And staging was
not paced at all, so a throttled backfill began with all of its staging at full speed.

| Option | Outcome |
|---|---|
| A chunk waits up to 1 s while 8 MiB are staged and not admitted | Kept (6ca0e1c). The wait lost its bound when chunks came to be acknowledged with their cut (bug-K124-staleness-ignores-staged-chunks.md). |
| A highest admission rate, 200,000 events/s by default | Kept (3fa7ee5). 5 million edges then take 25 s of the permitted 30. |
| A duty cycle of staging instead of a rate | Not built: on a slow CPU it would miss the 30 s, and on a fast one leave the stores' work unbounded. |
| Pacing by read latency | Not built: the outbox would need a signal from every gateway, and a definition of normal. |
| Forwarding a chunk without decoding it | Not built; it would save part of the 0.44 cores when the client has not chosen the leader. |

`local` with 850,000 customers and `--duration 60s`, so with twice the spare rate, on a 32-core Zen 3, alternating. A cell is the read p99 in ms before, throttled and unthrottled, and the seconds unthrottled.

| Commit | Reads/s | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| 858f5eb | 12,000 | 14.6, 31.5, 60.4; 26 | 16.0, 21.0, 24.8; 18 | 10.5, 17.2, 32.0; 20 |
| 4172c34: staging paced, and raw sockets under fault injection | 12,000 | 12.0, 17.2, 26.6; 19 | 9.7, 12.9, 17.2; 16 | 9.6, 13.6, 20.5; 17 |
| 4665014: no rate limit | 15,000 | 9.0, refusals; 67 * | 46, 25, 17; 18 * | 7.6, 244, 166; 37 * |
| 7f8b022: rate limit, and a faster read path | 15,000 | 217, 307, 221; 35 * | **6.5, 7.0, 7.7; 25** | 43, 60, 73; 33 * |

In the runs marked * the virtual CPUs waited 375 to 3,000 s for their host, against 1 s in the other. They show only that a starved machine misses the 30 s and the 70%; it used 36 to 100% of the spare rate.

## Limits

A chunk is atomic, so one that takes a shard longer than the visibility target to apply breaks that target: a slow store
needs small chunks. If the watermark needs more than T even with nothing queued, the backfill proceeds one chunk at a time.

## At the full load

`local` on a Zen 3, alternating. The two commits differ only in the gateway's admission under overload, so the table shows the host, not the code. Read p99 in ms:

| Commit | Steal time, cores | No backfill | Throttled | Unthrottled | Unthrottled, s |
|---|--:|--:|--:|--:|--:|
| aad6cd5 | 5.84 | 49 | 573 | Over 1% refused | 30.4 |
| c7ce7ca | 0.28 | 13.6 | 17.2 | 19.5 | 25.1 |
| aad6cd5 | 1.27 | 13.7 | 44 | 40 | 25.1 |
| c7ce7ca | 0.02 | 10.4 | 11.1 | 18.4 | 25.0 |
| aad6cd5 | 0.06 | 11.3 | 16.6 | 17.7 | 25.0 |
| c7ce7ca | 0.05 | 11.9 | 12.2 | 14.6 | 25.0 |

The limit of twice the normal p99 holds in the four runs with little steal time, and is missed in the other two.
