# Where the time goes on one machine

`local` and `local-real` (a million MiniLM vectors, `recall=0.95`) at 30,000 reads/s and 50,000 events/s, with 4 million customers. The commit is `b44d1515`, and the machine an idle Zen 3 with 32 virtual CPUs.
Each ran three times for 20 s, after a warm-up of 10 s or, for `local-real`, 30 s. A scratch build logged the times of one read in eight inside the gateway, and a script sampled `/proc`. The tables show one of the three runs.

**The summary lines of the three `local-real` runs were cut off by a limit on the output.** So their p50 and p99 at the client, over the whole run, and their error counts are unknown. The p99 of each second was kept, except for three.

## Against the limit

| | `local` | `local-real` |
|---|---|---|
| p50; p99 at the client, ms | 1.8–1.9; 4.7–5.5 | Lost. The median second has a p99 of 6.5–6.9, and the worst 13–15 |
| p50; p99 in the gateway, ms | 1.2–1.3; 3.7–4.2 | 1.5–1.6; 5.2–5.8 |
| p50; p99 at the client at 5,000 reads/s, where little waits | 0.8; 2.4 | 1.1; 3.7 |
| Server cores | 9.0–10.1 | 17.3–17.7 |
| Limit, cores | 2.3 | 6.6 |

The limit of `local` is 60 µs for a read without wake-ups, and 0.5 cores for the writes; both are earlier estimates. `local-real` replaces 35 µs of that by the search alone on a core: 143 µs without a filter at the calibrated effort of 32,
and about 470 with one (on a Zen 4), which a tenth have. **So the servers use 4 and 2.7 times the limit.**

## Phases of a read

Mean ms from the read's arrival at the gateway. Typical reads are those between the 45th and the 55th percentile.

| | `local`: typical | Slowest 1% | `local-real`: typical | Slowest 1% |
|---|--:|--:|--:|--:|
| Its last attempt starts | 0.07 | 0.46 | 0.06 | 0.55 |
| The features have arrived | 0.58 | 1.58 | 0.61 | 1.75 |
| The walk has ended | 0.65 | 2.08 | 0.70 | 2.41 |
| The search starts | 0.10 | 0.98 | 0.09 | 1.44 |
| The hits have arrived | 1.04 | 3.37 | 1.33 | 5.79 |
| The bodies have arrived | 1.04 | 3.40 | 1.34 | 6.24 |
| The generation is confirmed, and the read ends | 1.11 | 4.13 | 1.41 | 6.79 |
| Its result is being encoded | 1.27 | 4.57 | 1.54 | 7.18 |
| Share with a filter from the walk | 8% | 31% | 7% | 47% |
| Share that looked up a body | 0% | 2% | 4% | 37% |
| Attempts | 1.00 | 1.08 | 1.00 | 1.08 |

The generator's schedule, the client and the two transfers add 0.6 ms at the median of `local`, and 1.2 at p99.

**Why the slowest were slowest.** They have more work in sequence: a search with a filter starts after the walk, takes three times as long, and returns rare documents, whose bodies need a third round. And they met a slow moment:
even their features, which need microseconds, took over twice as long. The other slow searches probably share a message with a filtered one; that was not recorded.

## Computing, sending, disk and waiting

In cores. The kernel's time is mostly messages and wake-ups, and in the outbox and the hosts also writes. "Runnable" is threads that wait for a CPU.

| | `local`: user | Kernel | Runnable | `local-real`: user | Kernel | Runnable |
|---|--:|--:|--:|--:|--:|--:|
| Document hosts | 3.0 | 0.5 | 1.8 | 9.2 | 0.8 | 1.5 |
| Gateways | 1.4 | 0.9 | 1.2 | 2.1 | 1.1 | 0.9 |
| Graph hosts | 0.7 | 0.2 | 0.8 | 0.9 | 0.3 | 1.0 |
| Feature hosts | 0.7 | 0.4 | 0.8 | 0.7 | 0.4 | 1.1 |
| Outbox | 0.6 | 0.4 | 0.9 | 0.7 | 0.4 | 1.0 |
| Coordinators | 0.3 | 0.4 | 0.7 | 0.4 | 0.4 | 1.0 |
| Generator and checker | 1.7 | 0.4 | 1.3 | 2.9 | 0.4 | 1.1 |
| Idle; waiting for the disk; stolen | 19.8 | 0.2 | 0.0 | 10.5 | 0.3 | 0.3 |

The disk was busy for 35 to 56% of the time, with 100 to 240 MB/s of writes. No read of these profiles uses it. **Seven threads are runnable on average while 10 to 20 CPUs are idle,** which is the time that a virtual CPU takes to wake.

## Until it breaks

[The CSV](latency-against-load.csv) has the valid runs; rates other than 30,000 ran for 8 s after 3 s, in the cluster of a run above. `scripts/draw_plots.py` draws it, and [recall against cost](recall-against-cost.csv).

| | Highest rate with p99 ≤ 10 ms | Next rate | Beyond |
|---|---|---|---|
| `local` | 90,000: 9.2 ms, 18.7 cores | 105,000: 37 ms, 19.9 cores, and 5.7 for the generator | 120,000 are answered at a p99 of 487 ms, but the generator is 73 ms late |
| `local-real` | 20,000: 6.0 ms; 30,000 by its seconds | 40,000: 11.5 ms, 19.7 cores | 50,000 at 184 ms, and 52,600 of 60,000. The generator is late in both |

Both end when the servers and the generator together use 26 to 29 of the 32 hardware threads. No lock or window shows before that.

## `local-real` again, on a Zen 4

To replace the lost figures, the code of `27e0aa51` ran three steps of 20 s in one cluster, each after 20 s of warm-up. The machine's host withheld much CPU, so they do not.

| Cores withheld | Generator late at p99, ms | p50 ms | p99 ms | Errors; in the warm-up | Server cores | Recall |
|--:|--:|--:|--:|--:|--:|--:|
| 5.5 | 418, invalid | 2.6 | failed | 10,690; 31,770 | 15.0 | 0.982 |
| 3.9 | 1.6 | 3.2 | 11.4 | 0; 0 | 15.6 | 0.974 |
| 4.1 | 15, invalid | 3.0 | 565 | 0; 0 | 15.9 | 0.975 |

## What changed

| Change | Its own gain |
|---|---|
| [No lock in the client's document cache](client-document-cache.md#the-lock-that-limited-a-process-k1100) | With mostly new bodies, from at most 15,600 reads/s to the 30,000 offered. `local-real` no longer queues |
| [LRU](client-document-cache.md#lru-instead-of-fifo); [admission](client-document-cache.md#admission) | Answers from 6.0 to 4.0 KB; to 3.7, which was not an alternating comparison |
| [The gateway's index grows in partitions](gateway-documents.md#growth-of-the-index) | Probably a pause of 100 ms while the cache fills |
| One slow search for each core, and bodies before the searches of their message | Below |
| [Variants of the search's kernels and filters](approximate-index.md#on-avx-512) | None |

The fourth row is two changes, which were measured only together. A pass had at least three queries, or a millisecond, and a lookup of a body waited for the searches in its message.

| Three alternating runs | Without | With |
|---|---|---|
| `local-real`: p99 in the gateway, ms | 6.4; 27; 15 (2 cores stolen, and 16,340 errors in the warm-up) | 5.7; 5.8; 5.2 |
| The same at the client | 8.2; 36; 29 | Lost |
| Search, and bodies, of its slowest 1%, ms | 5.0, 1.0; 34, 4.2; 12, 2.9 | 4.4, 0.45; 4.1, 0.41; 3.4, 0.36 |
| Its document hosts' cores | 9.0; 9.5; 10.0 | 9.9; 10.2; 10.5 (effort 34 instead of 32) |
| `local`: p99 at the client, ms; server cores | 4.8, 8.8; 4.8, 8.7; 5.2, 9.2 | 5.5, 10.1; 4.9, 9.3; 4.7, 9.0 |

Two runs without the changes had disturbed seconds, which the changes are unlikely to have prevented. Against the quiet one they gain about 0.7 ms of p99, and cost about 0.7 cores. They are kept, because p99 comes first. `local` gains nothing.

**Wrong guess:** that a recall of 0.98 in these runs meant that the calibration had not ended. It ends 4 to 8 s after it starts, and chooses an effort of 32 to 34.

## What stands in the way

- **`local-real` needs 8 cores more than `local`, where 5 are allowed.** A read costs the document hosts 330 µs, and a search alone 176 on average. That is bound by memory, so the likely cause of the difference is that
  ten searches at a time share the caches and the hardware threads. The bound on the worst queries asks for an effort of 32 and a mean recall of 0.977; a mean of 0.95 would take 96 µs instead of 143.
- **`local` misses 6 cores and 4 ms.** The document hosts take 3.2 to 3.8 cores, and the kernel 2.7. A feature lookup of microseconds returns after 0.5 ms, which is batching and wake-ups. Smaller batches cost cores, as [measured before](gateway-loops.md).
- **150,000 reads/s** at the 190 µs a read of 105,000 need 28 hardware threads, and the generator 8 more.
- The comparison with PostgreSQL was not repeated, nor was a run long enough for a full merge of the index.

## After the changes for the peak

`77d5d026` with the same sampling, on an idle Emerald Rapids with 32 virtual CPUs and a million customers. One run each, without an error. [The changes](limits-at-the-peak.md) have their own entry.

| | `local-real` | The same at 45,000/s | `assistant` |
|---|---|---|---|
| p50; p99 at the client, ms | 1.5; 3.6 | 1.9; 6.5 | 3.6; 14.1, and 8 in the median second |
| p50; p90; p99 in the gateway, ms | 0.95; 1.64; 2.83 | | 2.75; 4.59; 11.4 |
| Server cores | 14.5, or 2.2 times the limit above | 18.3 | 19.9 |

| Mean ms from the arrival | `local-real`: typical | Slowest 1% | `assistant`: typical | Slowest 1% |
|---|--:|--:|--:|--:|
| Its last attempt starts | | 0.18 | | 1.87 |
| The features have arrived | | 0.64 | | 6.94 |
| The walk has ended | 0.39 | 1.16 | 1.09 | 8.05 |
| The documents have arrived | | 3.36 | | 19.8 |
| The read ends | 0.95 | 3.58 | 2.75 | 19.8 |
| Share whose search follows the walk | 3% | 58% | All | All |

The empty cells were spoiled by a fault of the sampling script. `local-real`'s slowest reads have more work in sequence. `assistant`'s met a slow moment of the whole machine, since even their features took 7 ms.

| Cores | `local-real`: user | Kernel | Runnable | `assistant`: user | Kernel | Runnable |
|---|--:|--:|--:|--:|--:|--:|
| Document hosts | 7.2 | 0.6 | 0.2 | 10.0 | 0.5 | 1.3 |
| Gateways | 2.1 | 1.2 | 0.1 | 4.2 | 1.3 | 1.6 |
| Graph hosts | 0.8 | 0.2 | 0.1 | 1.1 | 0.3 | 0.6 |
| Feature hosts | 0.6 | 0.2 | 0.1 | 0.6 | 0.3 | 0.5 |
| Outbox | 0.7 | 0.3 | 0.1 | 0.7 | 0.3 | 0.5 |
| Coordinators | 0.4 | 0.3 | 0.1 | 0.4 | 0.2 | 0.5 |
| Generator and checker | 3.0 | 0.3 | 0.1 | 2.8 | 0.3 | 0.7 |
| Idle; waiting for the disk; stolen | 15.6 | 0.4 | 0 | 10.0 | 0.3 | 0 |
