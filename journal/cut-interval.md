# Cut interval

## Problem

Every generation costs each replica a wake-up, an fsync and a report, and each Raft group a round. A longer interval saves that, and delays visibility.

## Measurements

`local` with 200,000 customers, 50,000 events/s and 300 reads/s: 40 processes on one 8-core virtual machine whose host was busy. Three 6 s runs.

| Interval | Server cores | Of which graph replicas | Read p50 ms | Visibility p99 ms |
|---|---|---|---|---|
| 2 ms | 5.7–5.8 | 1.9–2.0 | 8.8–14.6 | 90–106 |
| 5 ms | 5.6–5.8 | 1.8–1.9 | 7.7–15.5 | 99–154 |
| 10 ms | 5.1–5.2 | 1.4–1.5 | 4.8–5.9 | 78–80 |
| 20 ms | 4.0–4.2 | 0.9–1.0 | 2.6–3.2 | 77–99 |

This machine is short of CPU, so the short intervals cannot be kept and batches form by themselves; a shorter interval then makes visibility *worse*.
On 32 cores at 30,000 reads/s, in the one run of three without steal time, 10 ms against 5 ms saved 1.2 of 20 cores, with a visibility p99 of 38 against 39 ms.

## Choice

First 10 ms, up from 5. At the peak visibility p99 is then already around the 50 ms target (33 to 71 ms in short runs), so 20 ms would miss it, although it is better for reads. It is the setting `outbox.cut_interval`;
above 25 ms backfill pacing degrades.

Later 15 ms. Once search was cheaper, the commits of 32 replicas at once were the largest cause of waiting for a CPU, and the visibility p99 of short runs had room: 23 and 33 ms at 10 ms, 32 to 50 at 20 ms.
20 ms saved 1.2 to 1.8 cores (peak-latency.md), but a 170 s run had a visibility p99 of 74 ms with it. 15 ms is the middle, not a measured optimum.
