# Search on real vectors

**Problem.** The cluster bounds of `search-in-situ.md` need tight topics, and text vectors have none. On paragraphs of Debian's package descriptions (`debian`, 80k × 300) a lone query read
82% of the int8 codes and took 1,581 µs instead of 29. With their common component (`debianraw`) the int8 bound was loose too: 1,631 rows were re-ranked. `words` is 100k spaCy word vectors.

All times are CPU µs a top-20 query on a Zen 5 virtual machine at a load of 15 to 140 on 32 cores. Repeats differ by up to 1.5×, so old and new ran side by side.
"AVX2" is the same processor with AVX-512 switched off. `journal/results-search.md` has the final table.

## Choosing the bound

Mean rows whose upper bound reaches the final threshold, from 100 queries in NumPy. One direction is kept exactly, the next m principal directions are rotated and quantized, and the rest is bounded by its norm.

| Set | m | 3 bits | 4 bits | 5 bits | 8 bits |
|---|--:|--:|--:|--:|--:|
| `debian` | 64 | 18,221 | 12,444 | 9,731 | 7,383 |
| | 128 | 5,716 | 2,501 | 1,447 | 772 |
| | 192 | 1,939 | 602 | 281 | 115 |
| | 296 | 695 | 181 | 78 | 29 |
| `debianraw` | 192 | 2,074 | 676 | 312 | 124 |
| `words` | 128 | 56,267 | 46,891 | 41,852 | 37,042 |
| | 256 | 9,052 | 2,235 | 767 | 204 |
| | 296 | 3,997 | 554 | 147 | 36 |

- Neither a PCA prefix nor 4 bits is enough alone for every set, so both are used, and training picks m from 128 sample queries: 216 for `debian`, 296 for `words`.
  I had expected 128 to do. The mean is dominated by queries with low thresholds.
- **Keeping the first direction exactly removes the difference between `debian` and `debianraw`.** It replaces both centering, which leaves the query's own common component in the
  error term, and a fixed rotation. The int8 codes of such a segment also omit that direction.
- The bound holds for any orthonormal directions, and their deviation from that is measured and added. So the eigenvectors can be rough: six power iterations with one matrix kernel. A full
  symmetric eigendecomposition in Go would have been simpler to call, but I estimated over 10 s at 1,536 dimensions.
- Rows are in the lanes of a register and queries are broadcast, the opposite of the int8 panels, so a batch of 1 or 4 wastes no lane. With 4-bit codes AVX2 can sum modulo 65,536 without widening,
  which halves its multiplications. A limit on the query's norm keeps the total within 16 bits.

## What each step gave

`debian` and `words` in batches of 16, single runs.

| Step | `debian` | `words` |
|---|--:|--:|
| a358601 | 153–184 | 240–264 |
| Tiles with a running threshold and a deferred shortlist (ae6f03f) | 162 | 291 |
| Store all bounds as int16, then read rows by descending bound (ebedb41) | 151 | 214 |
| The common term inside the row's scale pair, which saves a cache miss a survivor | 127 | 192 |
| Prefetch spread over all groups of queries (2cce3e9), medians of interleaved batches | 154 → 140 | 205 → 206; 270 → 224 in batches of 64 |

- **A running threshold was my main wrong guess.** It passes about four times the rows that the final threshold does, and each of its nine checkpoints re-ranked rows that later lost. Outside the
  kernel it cost 110 µs. Storing the bounds costs three more passes over 2 bytes a row, and no longer depends on the order of the rows.
- **Tiles made uniform data twice as slow in batches** (210 against 96 µs at 100k × 128), because 5% of its rows pass a 4-bit bound. A segment with a basis can now also be scanned by
  int8 panels, and `cost.go` picks for each batch (0a9d669). The same model moved the filter share below which rows are gathered; a lone query with a 10% filter had become three times slower.
- The cost model first ignored re-ranks, and gave wide vectors with a common component no basis at all.
- **A fixed Hadamard rotation of the int8 remainder** (d004dee) changes nothing on the three real sets, whose outliers are in the common component. On synthetic embeddings whose first dimensions have
  a high variance, AVX2 in batches of 16 went from 1,220 to 770 µs at 768 dimensions and from 9,660 to 2,730 at 1,536. Transformer embeddings may have such dimensions, so it stays.
- No gain: waves of 32 or 64 queries instead of 16, chunks of 128 rows, prefetching the bounds before their stores.
- One pass over a tile for one or two queries raised the AVX2 kernel from 81 to 96 multiply-adds per ns.

## Result

Median time of a358601 over that of the new index, in three runs side by side. The aims were 3, 3, 1.5 and 1.5; misses are bold.

| Set | Kernels | Lone | Batch of 4 | 16 | 64 |
|---|---|--:|--:|--:|--:|
| `debian` | VNNI | 4.8 | 4.6 | **1.49** | **1.3** |
| | AVX2 | 3.9 | 3.7 | 1.7 | 1.5 |
| `words` | VNNI | **2.6** | 3.1 | **1.2** | **1.2** |
| | AVX2 | **2.3** | 4.0 | **1.2** | **1.1** |
| `debianraw` | VNNI | 4.6 | 6.3 | 3.4 | 3.0 |
| | AVX2 | 7.8 | 8.2 | 6.7 | 6.5 |

`debianraw` takes 0.85 to 1.23 times as long as `debian`; the aim was 1.3. Two earlier series, before the last two changes, were worse in places: `debian` 1.07 and `words` 0.82 in VNNI batches of 64,
and a lone `debian` query 2.5 with AVX2. Synthetic topics and uniform data in large batches are unchanged within the noise.

## Roofline

The core does 410 int8 multiply-adds per ns with VNNI. The tile kernel reaches 360 on cached tiles and 230 to 280 in a scan; with AVX2, 135 and about 100.

| | `debian` | `words` |
|---|--:|--:|
| Multiply-adds at the peak, µs | 42 | 72 |
| Tiles, MB / µs at 40 GB/s | 9.9 / 250 | 16.4 / 410 |
| Profile in batches of 64: kernel | 74 | 106 |
| Survivors, about 600 int8 rows | 21 | 20 |
| Passes over the bounds | 15 | 21 |
| Exact scores, about 50 rows | 11 | 9 |
| Splitting the query, and the hits | 9 | 13 |

A lone query is at the memory roofline. **Batches of 64 miss the aim of 1.5× with VNNI**: the old panels were already compute-bound, and the head of `words` has as many
dimensions as the vectors. Only fewer multiply-adds would help. Rejected on paper: a head size for each query (about 20% of the kernel), Winograd's inner product (1.3× on Zen 5, slower on two vector
ports), and sorting rows by k-means to seed the threshold (as costly as the passes over the bounds).

## The shared scan

In a shared scan each core owns a slice of the tiles, a query joins the next scan of each slice, and the last core finishes it from the stored bounds. It is in ee83cd9, removed in 7351b72.
Open loop on `debian`, 1.5 s a run, three alternating runs on 8 CPUs of a loaded machine; every answer was compared.

| Design | 3,000/s: CPU µs | p50 ms | 15,000/s: CPU µs | p50 ms |
|---|---|---|---|---|
| Split the queries; wait for the running pass, or for 8 queries (kept) | 352, 368, 316 | 0.9, 1.6, 2.0 | 211, 212, 203 | 2.8, 3.0, 3.7 |
| Split the queries; start at once | 458, 525, 485 | 0.5, 0.7, 0.8 | 221, 227, 217 | 1.7, 2.2, 1.9 |
| Shared scan on 4 cores | 501, 476, 419 | 0.5, 0.7, 1.5 | 198, 203, 204 | fell behind |
| Shared scan on 7 cores | 497, 488, 432 | 0.8, 0.7, 1.0 | 217, 205, 204 | fell behind |

The shared scan saves no CPU. Its premise was that large batches are worth 10×; with tiles a batch of 4 is already within 15% of one of 64, and 10 MB do not fit the 1 MB caches of a few cores.
Every query also waits for the slowest core, so on a busy machine it managed only 9,000 to 12,000 queries a second. A quiet machine would be kinder to it, and was not available.

## Clusters stay, where they pay

Training estimates from the same 128 queries which share of the rows would pass the group bound, and looks for anchors only below 6%. The shares were 0.3% for the benchmark's topics, 5% for 20 topics,
19% for a cosine of 0.5, and 23 to 59% for the real sets. So real data pays nothing for the clusters, and builds in about 1 s. No real set that I have gains from them.

## arm64

Four kernels use `SDOT` or NEON: tiles, rows, panels and the float32 matrix. The rest is the portable code, including the sketches and the passes over the bounds. The kernel and index tests pass under
qemu-user 7.2. No Arm processor has run them, and their costs in `detect_arm64.go` are estimates.

## What a loaded AVX2 host pays, and four ideas that do not change it

At 30,000 reads/s on a Zen 3 whose hardware threads are mostly busy, a search of `debian` takes 470 µs; the aim of 14 server cores allows about 250. The tile kernel takes 220, the int8 rows that pass 100, the rows of filtered
queries 30, passes over the bounds 30, and exact scores 20. A gathered row costs 80 ns there, where the cost model assumed 21. With 38 to 48 it picks a longer head (240 instead of 216 with VNNI). That gave 13.9 cores against 14.2, which is noise,
and nothing with VNNI, so I reverted it: training already counts about twice the rows that a search reads.

- **Fewer instructions in the AVX2 kernel.** Queries broadcast in advance, as memory operands, save a fifth of the instructions. 192 dimensions took 109 µs before, 110 with four queries and 106 with six; beside a busy sibling thread 194, 196 and 189.
  The kernel is bound by the vector units: 141 multiply-adds per ns, of 151 that its instructions allow.
- **Not storing the bounds.** Writing them to one cached buffer instead changed the VNNI kernel from 69 to 66 µs. Rounds of reading are near the ideal too: 472 rows, where the final threshold passes 458.
- **Codes of the residual from a k-means center.** Mean rows that pass, in NumPy, from 200 queries. It is worth about 25 dimensions, and sorting by center leaves a survivor in too many tiles (27% at m = 96) for an early exit.

  | `debian`, m | 96 | 128 | 168 | 216 | 296 |
  |---|--:|--:|--:|--:|--:|
  | Now | 5,989 | 2,724 | 1,089 | 428 | 193 |
  | 1,024 centers | 3,938 | 1,757 | 682 | 254 | 109 |

- **A second 4-bit stage**, of one cache line a row, after a head of 128. By that table it saves an estimated 50 of 470 µs on `debian`, and nothing on `words`. Not built.

Without the software prefetch a lone query is three times slower. The hints T0 and NTA, and chunks of 64 rows, were within the noise of T1 and 256.

## The ratios, measured again

The ratios above came from a machine so loaded that the old index, which reads more memory, suffered more. These are medians of alternating runs on 8 reserved CPUs whose sibling threads were partly busy (five runs with VNNI, three with AVX2),
and of three on a Zen 3 with steal time, which had the longer head.

| Set | Kernels | Lone | Batch of 4 | 16 | 64 |
|---|---|--:|--:|--:|--:|
| `debian` | VNNI | 3.8 | **2.9** | **1.2** | **1.0** |
| | AVX2 | 4.8 | 4.7 | 2.1 | 1.8 |
| | Zen 3 | 4.7 | 5.5 | 1.7 | 1.6 |
| `words` | VNNI | **2.8** | **2.2** | **1.1** | **0.7** |
| | AVX2 | 3.1 | **2.7** | **1.0** | **1.3** |
| | Zen 3 | 3.4 | 5.7 | **1.2** | **1.2** |

**With VNNI, `words` in batches of 64 is slower than in a358601**; a pair of longer runs gave 181 against 160 µs. Interleaved in one process, the tile kernel takes 72 µs at best and the old panel kernel 76, where the core's peak allows 72.
Beside a busy sibling they take 141 and 137. Both indexes spend about 60 µs elsewhere. So 1.5× is out of reach for a set that needs all its dimensions. A host forms such batches only when all its cores are busy.

After those runs, every second query got an embedded broadcast: 141 to 132 µs beside a busy sibling, and 72 to 71 alone. For all queries it was 8% slower alone, and 12 queries at a time gained nothing.
