# Exact vector search

The two-bit sketches, the single main segment and the figures here were replaced later; see `search-in-situ.md`.

**Problem.** Search is the largest CPU cost of a read, and it must be exact at any retained generation. The prototype's flat int8
scan took 75 µs a query for 100k × 128 in batches of 16, and 286 µs alone.

All figures are core-µs per top-20 query on a Zen 5 virtual machine that other jobs kept at a load of 30 to 100 on 32 cores. Repeats
differ by up to 2×, so versions were compared side by side, three runs each unless one number is given. Measure again on a quiet machine.
"Clustered" is 1,000 topics with a cosine of 0.6 inside a topic. The benchmarks are in `internal/vector` and `internal/store/document`.

## Decisions made on paper

- **Sums in float64, rounded once to float32.** The first plan was float32 sums in a fixed order. A product of two float32 values is
  exact in float64, so a compiler that fuses multiply and add (arm64) cannot change a bit, and no norm overflows or underflows. The order
  is still fixed. It is about 2% of a clustered query in profiles.
- **Row-major codes, not interleaved tiles.** A filter or a bound leaves scattered rows, and a 16-row tile would cost 2 KB for each.
  Batches put 16 queries in the lanes of a register instead, so they need no horizontal sum either.
- **Lifetimes live in records that never move.** A merge copies only codes and conservative summaries. It has no catch-up phase, so there
  is no window in which a merge could lose a delete.
- **No ball bound.** A cluster's radius is about 0.68 and the 20th score about 0.63, so center plus radius prunes almost nothing.
- **No dimension prefix.** It needs per-cluster residuals and still reads a quarter of every row, and at 128 dimensions that is half a
  cache line. Not built. The sketch below reads as many bytes, but only for a few percent of the rows.

## Pruning

The bound in `pruning.go` splits the *query* along its own nearest anchor too, and looks up how well each group of 16 rows aligns with
that anchor. Cauchy-Schwarz then applies only to the two noise parts (0.63 × 0.63, not 1 × 0.63), which is below the threshold for
most groups. Anchors come from averaging the 16 neighbors of uncovered rows, so their number follows the data and uniform data gets none.

| Change, by itself | Case | Before | After |
|---|---|---|---|
| Group bound, scalar loops (97e1aad); "before" is uniform data | 100k × 128, batch 1 / 16 | 626 / 115 | 88 / 75 |
| | 1M × 128, batch 1 / 16 | 6,709 / 593 | 243 / 214 |
| Bounds fused into the list kernel, SIMD cluster test, quickselect for a sort (a3ac7c0, measured together) | 100k clustered, batch 16 | 78–94 | 46–48 |
| | 100k uniform, batch 1 | 533–700 | 358–428 |
| Two-bit sketches before the codes (e1d8468) | 100k clustered, batch 8 | 37–56 | 31–39 |
| | the same under open-loop load, whole process | 150 | 125 |
| No group tests if 15/16 of the clusters pass (ca448a8) | cosine 0.4 | 144–158 | 69–82 |
| | 10,000 topics | 198–253 | 127–151 |
| SIMD group test for every cluster | 1M clustered | 130–143 | 87–97 |
| | 50k clustered | 32–48 | 47–53 |
| The same only from 16 groups up (c8b2e88, kept) | 1M clustered | 93–135 | 104–108 |
| | 100k clustered (this path is unchanged; probably noise) | 39–56 | 45–64 |

Wrong guesses:
- I expected the dot products to dominate a pruned query. They were a quarter; scalar loops and cache misses on metadata were the rest.
- I expected pruning that fails to be free. It made loosely clustered data up to twice as slow as a flat scan, until ca448a8.
- A single-core loop flatters pruning. Under load, passes move between cores and every table is cold: the same search costs about twice as much.

## The full scan

`BenchmarkPeak` (no loads) gave 310 to 410 multiply-adds per ns, and the panel kernel 180 to 310 on cached rows, typically 70% of it.
Two variants were timed against it, five alternating runs at 128 / 768 dimensions. Neither beat the noise, so neither was finished:

| Kernel | Multiply-adds per ns |
|---|---|
| Broadcast, then VPDPBUSD (kept) | 192–251 / 190–283 |
| Broadcast as a memory operand (half the instructions; needs signed rows) | 189–205 / 227–302 |
| Two panels per broadcast | 201–220 / 232–255 |

A whole uniform query reaches 45 to 60% of the peak at 1M × 128 and 200k × 768, so **the 70% target is missed for uniform data**. At
100k × 128 the kernel is 54% of the time, candidate handling 20% and re-ranking 19%.

## Figures

Taken at b41c908, before the last two changes in the table above.

| Rows | Clustered, batch 1 | Clustered, batch 16 | Uniform, batch 1 | Uniform, batch 16 |
|---|---|---|---|---|
| 50k × 128 | 37–47 | 32–40 | 244–277 | 57–65 |
| 100k × 128 | 50–52 | 41–58 | 410–461 | 119–129 |
| 1M × 128 | 138–166 | 125–144 | 5,179–7,058 | 671–759 |
| 200k × 768 | 69–102 | 69–89 | 5,427–6,601 | 670–984 |
| 100k × 128 and 75 s of history | 51–74 | 52–63 | 441–555 | 112–158 |
| 100k × 128, AVX2 | | 77–110 | | 211–258 |
| 100k × 128, portable | | 1,116–1,661 | | 7,836–9,786 |

Two shards of 50k cost more than one of 100k: a pruned query is mostly fixed cost, and each shard has a lower threshold.

At 100k × 128, clustered:
- A lone query with a filter of 0.1% / 1% / 10% / 50%: 21–22 / 29–42 / 134–160 / 47–75. At 10% the top 20 reach beyond the topic, so nothing is pruned.
- k = 1,000: 1,025–1,481.
- A query into 10,000 equal or nearly equal rows: 1,023–1,295. Each is re-ranked, which is the worst case of any data.
- After 99% were retracted: 719–992 until the next merge, which that triggers, and 12–19 afterwards.

A merge of 175k rows takes 0.38 s (0.03 s for uniform data) and runs about every 5 s at 1,000 updates a second. Under load that was 6 µs
a query, against 10 µs for scanning the unmerged tail.

Memory was 1.31 to 1.57 times the raw size with 250 B of text. The worst case, 100k × 128 clustered, **misses the 1.5 target**: the
alignment table and the sketches add about 110 B a row.
