# Search and indexing inside a loaded replica

**Problem.** Document replicas were the largest cost of the main job: 100 µs a search in the cluster against 35 alone. At 10,000 writes/s, indexing took
half of a replica. AVX2 was three times slower than VNNI. This entry changes the design of `vector-search.md`.

All figures are from one 8-core Zen 5 virtual machine on a shared host, without hardware counters. "Old" is the index of 858f5eb, in the final tables inside the same
servers as "new". Lists are alternating runs in order; a single number is a single run. "In situ" is the cluster of `journal/results-search.md`, and `BenchmarkReplica` imitates it.

## Roofline

One core read random 256-byte pieces at 35 GB/s from 4 MB, 16 from 32 MB and 11 from 256 MB, with latencies of 132 to 250 ns. So 40 µs is about 400 KB.
The old profile, in µs of 76 in the index: rows 18, sketches 15, group tests 10, the unmerged tail 10, re-ranking 8, hits 6.

Counters in a scratch build of bf53b6b, per query: 1,000 anchors, 310 to 370 clusters and 460 to 510 groups pass their bounds, 150 rows pass the sketches, and 30 to 38 are
re-ranked. With the tail, filters and tables that is an estimated 340 KB, or 30 µs from memory. The counters also showed that 1.5% of the queries, those in the loosest topics, scanned all codes
and made up 60% of the rows read.

## What was built

| Commit | Change | Case | Before | After |
|---|---|---|--:|--:|
| bf53b6b | **Measured only together:** sealed history segments; one-bit sketches; SIMD group tests and table builds; deferred re-ranking; training only when the fit worsens | `BenchmarkReplica`, 500 writes/s, µs a query | 107 | 61 |
| | | 10,000 writes/s, µs a query / a write | 269 / 95 | 113 / 43 |
| 7edbf20 | **Together:** reuse of mappings; screening for weak queries; SIMD quantization | The same three | 61, 113 / 43 | 54, 103 / 37 |
| 4bdc5bd | AVX-512 sketch kernel | Cached, ns a group, against AVX2 | 14–18 | 12–13 |
| f6821e8 | Two panels per broadcast, and row summaries read one chunk later | Uniform, batch 64, 1M × 128 | 675, 723, 799 | 482, 589, 683 |
| | | 200k × 768 | 868, 868, 802 | 666, 629, 769 |
| 7d16f86 | A young segment between the tails and the live segment | In situ, 1M × 128, 2,000 reads/s, µs a search | 393 | 273 |
| 2c9d286 | **Together:** group residuals in a byte; filtered queries screened by their sampled cost | The same | 273 | 235 |
| 7626d9d | Minor merges by bytes, not rows; whole slots prefetched | In situ, 100k × 768, cores | 2.19 | 1.22 |
| | History rewritten less often | 10,000 writes/s, µs a write | 39, 33, 38 | 36, 34, 30 |
| bafc2e0 | Results in pooled buffers | Not measured alone | | |

- **History.** A merge rebuilds the live rows and the newest history segment, which is sealed at a quarter of the live rows. Sealed segments keep their own
  anchors, so training does not touch them. A current read skips them all.
- **One bit is enough** because the sketch now bounds only the part of the query that is orthogonal to its anchor; the group's alignment covers the rest. The signs
  are computed once per row, and a table lookup (`VPSHUFB`) replaces the multiplications, which is what fixed AVX2.
- **The first write to a new mapping ran at 0.25 GB/s**, against 16 for pages that had just been freed. The host probably takes back free pages. Hence `offheap.Pool`.

## Result

| Case | Old | New |
|---|---|---|
| In situ 50k × 128, µs a search | 116, 110, 93 | 49, 56, 56 |
| The whole replica, cores at 8,000 reads/s | 1.35, 1.30, 1.17 | 0.80, 0.87, 0.87 |
| The same with AVX2, µs | 139, 140, 160 | 64, 73, 76 |
| In situ 100k × 768, µs | 202, 205, 206 | 151, 150, 158 |
| Its read p99 at 5,000 reads/s, ms | 20, 21, 27 | 16, 14, 15 |
| 10,000 writes/s, µs a write | 105, 96, 112 | 29, 35, 26 |
| 10,000 writes/s, µs a query | 326, 323, 345 | 130, 125, 81 |
| 100k × 128 clustered, batch 16 | 56, 59, 82 | 27, 25, 23 |
| The same with AVX2 | 95, 211, 160 | 38, 26, 31 |
| 100k × 128 uniform, batch 16 | 147, 153, 135 | 120, 147, 124 |
| 1M × 128 uniform, batch 64 | 812, 793, 558 | 577, 806, 448 |
| 200k × 768 uniform, batch 64 | 1,031, 995, 845 | 707, 854, 555 |
| **Worse:** k = 1,000 (an earlier series, at 4bdc5bd: 894–1,494 against 894–1,181) | 881, 1,154, 1,087 | 1,337, 1,328, 1,498 |
| **Worse:** one topic (the earlier series: 106–128 against 71–130) | 116, 115, 144 | 197, 137, 138 |
| **Worse:** resident MB of the 50k shard | 255, 251, 249 | 285, 276, 277 |

Rows from "10,000 writes/s" on, except the last, ran beside other benchmarks. The cost of a write is CPU time minus the wall time of the searches, so preemption lowers it: at
500 writes/s it came out negative twice. With little else running it was 95 for the old index and 30 to 36 for the new, so it is **a third, where the aim was a quarter**.
The aims of 40 µs in situ, 1 ms for every batch and 70% of the peak on uniform data are also missed. No AVX2-only processor was measured.

## Failures and wrong guesses

- **I made 768 dimensions 40% slower** (1.53 to 2.19 cores) from f6821e8 to 7626d9d, and probably from bf53b6b on, and no microbenchmark that I ran showed it. Rarer merges left
  a tail of megabytes, which every batch scanned.
- Deferred re-ranking first made duplicates 2.5 times slower, because it partitioned the same candidates again and again. Its rounds now grow.
- A flat penalty on screening that cannot be split among cores made 1M × 128 in batches of 64 slower than before (161–216 against 109–123 µs). A limit on its cost replaced it.
- I expected two dedicated cores to keep the tables cached. A pinned replica used 0.85 cores against 0.77 (one run each), so no thread affinity was built.
- Removing the store address's dependency on the previous group from the sketch kernel gained about 10% of that kernel, near the noise. Not kept.

## Rejected on paper

- Alignments per cluster only, which could be updated row by row without merges: about twice the groups pass at 50 rows a topic, and six times as many at 1,000.
- Codes indexed by slot, which never move: a full scan of uniform data would read all history.
- Merging more rarely still: the tail then costs what the merges save.

## Memory is unchanged

500k × 128 takes 1.61 to 1.64 times its raw size. It was 1.68 at f6821e8, until expired payloads were freed before their segments and mappings over 64 MiB were no longer kept
(measured together). The live segment, about 260 B a row, exists twice during a merge. Several live segments that merge in turn would save an estimated 0.13 to 0.15, for about
2 µs a segment and search. That was not built.
