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

## With one index for a host

- **The index says whether calls should wait for a batch**, from its layout. The scheduler used to infer that from the last pass, so one query with a wide filter made the next calls wait and change goroutines.
  The batch worth waiting for is 8 queries instead of 32, because tiles waste no lanes (`real-vectors.md`).
- **Heavy calls** (k above 100, or over 256 labels) run beside the passes, on at most half as many cores, and share a pass with no other call.
- **Inline only below 150 µs, and a part for each 250 µs.** I first ran batches of up to 500 µs on the stream's goroutine, to save the hand-off. On a quiet Zen 3 at 30,000 reads/s a batch had 7 to 8 searches and each
  link got 1,000 a second, so by my estimate it was 60% busy; the documents' span had a p50 of 1.9 ms against 0.8 for the other stores. The machine that I had was too busy to measure the change.
- **Minor merges follow the searches.** One is due when searches have spent as long on the unsorted rows as the last minor merge took. That replaces three size thresholds, and an index that nobody searches does none.
  Scanning those rows fell from 8 to 4 µs of a 44 µs query (`BenchmarkReplica`, 1,000 writes/s, one profile each).

### What is left of a pruned search

In situ with AVX2, 100k × 128, counters over 60,000 queries. The aim of 1.5 cores for 30,000 searches a second is **missed**: the Zen 3 needed 3.0 to 3.3.

| | Median | Mean | p99 |
|---|--:|--:|--:|
| Sketches of 256 B | 370 | 749 | 4,579 |
| int8 rows | 199 | 572 | 3,448 |
| Exact scores | 40 | 41 | 55 |
| int8 rows of a filtered query | 4,329 | 3,944 | 8,826 |

That is about 5,500 cache lines. Of 76 µs on a loaded machine, sketches took 21, int8 rows 13, exact scores 9, anchors 6 and group tests 6; nothing else exceeded 3. The term |across| × |residual| of the group bound is what
passes so many groups, and no table can lower it. Rejected on paper, each worth under 10%: groups of 4 rows (a table four times as large), reading half a sketch first, a second anchor for the query, and screening the queries
of a batch together.

## In the cluster: by queries first, then by rows

**Problem.** In `local-real` a search of `debian` cost 385 to 440 µs with AVX2, against about 300 alone. A pass of 12 queries was divided by rows among up to five cores. Each part finds its own top k for every query, so
it reads int8 rows down to a lower threshold: 78 µs a search went to those. And a call waited for 8 queries, which delays more than itself, because a gateway spaces its messages by the host's response time.

Zen 5 with VNNI, 16 CPUs, one replica at 15,000 reads/s, one run each. The time in the host is from a batch's arrival to its response.

| Rows are divided above | Queries a part | A call waits for | Host p50 / p99 ms | Read p50 ms | Document cores |
|---|--:|--:|--:|--:|--:|
| 1 ms (before) | 8 | 8 | 1.8 / 3.5 | 3.9 | 3.4 |
| 4.5 ms | 8 | 8 | 2.4 / 5.0 | 5.8 | 3.6 |
| 4.5 ms | 8 | None | 1.4 / 3.4 | 4.2 | 3.3 |
| 4.5 ms | 4 | 4 | 1.4 / 3.7 | 4.6 | 4.1 |
| 4.5 ms | 4 | None | 1.0 / 2.1 | 3.0 | 3.5 |

The second and fourth runs had steal time. **Parts of four queries cost about as much as parts of eight**, also on a quiet Zen 3 at 30,000 reads/s (14.2 and 15.1 cores against 14.1), where the host's p50 was 3.5 and 5.8 ms against 5.8.
Four is now the batch for tiles. Calls still wait for four, because many gateways send one query each, and a lone scan costs twice as much. Rows are divided only into parts of at least 300 µs for each query.

## Pruned searches: a flat profile

`local` on a quiet Zen 3 at 30,000 reads/s, one or two runs each:

| Work for each part | Host p50 / p99 ms | Read p50 / p99 ms | Document cores |
|---|--:|--:|--:|
| 120 µs, two queries or more | 0.49 / 1.7, 0.45 / 1.5 | 3.2 / 8.0, 2.9 / 7.2 | 3.4, 3.2 |
| 250 µs (kept) | 0.51 / 1.7 | 3.1 / 7.7 | 3.3 |
| 500 µs | 0.56 / 2.0 | 3.6 / 9.1 | 3.3 |
| No parts | 0.56 / 2.2 | 3.2 / 8.1 | 2.9 |

So a batch spends a sixth of a read's median in the host, and the policy hardly matters. Of 100 µs a search on the Zen 5, the four kernels took 26, exact scores 7, hits 9, and system calls, wake-ups, allocation and stack growth 22.

- **Stack growth** was 3 µs: each batch and part began on a new goroutine and copied its stack three times. `wait.Workers` reuses goroutines, and it has left the profile.
- **Cold buffers.** Writing 20 hits and 20 messages took 3 µs, one cache miss after another. Prefetching them, and the summaries of the rows that passed, took those lines from 4.5 to about 3.5 µs.
- Neither shows in the host's cores, whose runs differ by more. The index already has huge pages.

## One queue for all cores

**Problem.** With a million real vectors, searches queued for up to a second while 10 of 24 processors were idle. A pass was divided once, among the cores that were idle when it began. Under load none was,
so a batch of up to 128 queries began on the one core that had just become idle, and stayed there. A gateway has only 512 reads in flight, which is a few such batches, so the other cores found no work.
Longer batches made the gateway send still fewer and larger ones. The cause was found by reading; `TestWaitingCallGetsEveryCoreThatBecomesIdle` has the case.

**Chosen.** Queries wait in one queue, and each busy core takes about 250 µs of them at a time, or an efficient batch. A caller runs passes until its own queries are taken. That replaces the merging of calls and
the division of a pass into parts, and a slow filtered search now delays one other query instead of a part's worth. The queued parts that failed above divided *rows*, so each built its own top k.

While every core is busy, a pass ends with a yield. The caller that it has woken is next on the same processor, and would otherwise send its response only when the queue is empty.

Wrong guess: that this would end the queueing of `local-real`. It [did not](approximate-index.md#results-of-the-second-design), also on a quiet machine.
A pass has at least three queries, as a part had. `local` was not compared with the old scheduler in alternating runs: with passes of two, its document hosts took 3.5 and 3.7 cores, against 3.1 to 3.3 in an earlier session.

The least pass of three queries was [removed later](where-the-time-goes-one-machine.md#what-changed), and a pass is now about 300 µs.
