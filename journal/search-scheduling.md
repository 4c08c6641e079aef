# Scheduling searches

**Problem.** A full scan is 4 to 8 times cheaper per query in a batch of 16, and takes 5 to 15 ms on one core of a large shard. A pruned
search gains little from a batch and should start at once.

**Chosen.** A call starts a pass on its own goroutine if a core is idle. After a pass in which most queries needed a full scan, calls wait
for the running pass instead, unless 32 queries are waiting. There is no timer. A pass takes one idle core per 0.7 ms of estimated work.

`BenchmarkOpenLoop`: calls of 4 queries with bodies, 1,000 updates a second, 75 s of history. CPU is the whole process, with merges
and the load generator. The machine had a load of 60 to 80 on 32 cores, which inflates every latency here.

| Data | Queries/s | Cores | CPU µs a query | p50 ms | p99 ms |
|---|---|---|---|---|---|
| 100k × 128 clustered, three runs | 32,000 | 8 | 104–108 | 0.8–0.9 | 2.7–4.2 |
| 1M × 128 clustered | 12,000 | 8 | 189 | 1.0 | 2.4 |
| 200k × 768 clustered | 12,000 | 8 | 229 | 1.2 | 22 |
| 100k × 128 uniform | 32,000 | 8 | 191 | 6.0 | 36 |
| 200k × 768 uniform | 12,000 | 12 | 975 | overloaded | |

A p99 under 10 ms at 200k × 768 has **not been shown**. Uniform data of that size needs at least 10 cores for 10,000 queries a second.

**Tried and removed** (9dbc4f1, removed in 1e92d22): always split a pass, and queue its parts for cores that become idle. I expected lower
latency, because a pass that starts while the cores are busy stays on one. One run each, 12 cores:

| Data | Idle cores only: CPU µs, p50, p99 | Queued parts |
|---|---|---|
| 100k × 128 uniform, 32,000/s | 187, 14 ms, 82 ms | 247, 280 ms, 521 ms |
| 200k × 768 uniform, 8,000/s | 1,326, 23 ms, 49 ms | 1,510, 248 ms, 551 ms |

The likely causes: every part builds its own top k, and a pass waits for its slowest thread. It deserves another trial on a quiet machine.

## Splitting a pass of pruned searches

A message of 17 queries takes about 0.75 ms on one core, and is on a read's critical path. Since 7d16f86 a pass divides its queries among idle cores by
their average duration, and the caller runs any part whose goroutine has not woken yet. I expected a part per 300 µs of work to lower the latency. **It did not.**

| Case | 300 µs a part | Less or no splitting |
|---|---|---|
| 8 saturated cores, 10,000 reads/s, against none: replica cores | 0.81, 0.82, 0.86 | 0.86, 0.82, 0.85 |
| Read p99 there, ms | 75, 54, 41 | 88, 79, 39 |
| `local` on 32 cores, against 900 µs: document cores | 4.9, 4.8 | 4.7, 4.5 |
| Read p99 there, ms | 8.7, 8.3 | 8.4, 7.6 |
| `peer` at 28,000 reads/s, against 900 µs: read p99, ms | 18.7, 17.9 | 11.1, 18.4 |

So a part is now 900 µs (23b5dba), and only long passes are split. Each part reads the anchors and the tail again and needs a wake-up, an estimated 45 µs.
The figures above this section predate `search-in-situ.md`.
