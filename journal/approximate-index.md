# The approximate index

**Problem.** Exact search of a million real embeddings takes about 7 ms, so a 32-core machine answered 8,000 reads/s where 30,000 are needed. An ordinary
approximate index answers by its insertion order and placement, and would break repeatable reads. A prototype had shown the way out: put the approximation in
the score, and return the exact top k of that (`internal/vector/capped`, whose package comment has the formula). It had a stand-in encoder, immutable segments,
routing that was linear in the lists, and only the cosine. [Index definitions](index-definitions.md) covers the protocol.

All times are CPU µs of a lone top-20 query on a Zen 3 (AVX2) that other work kept fully busy, unless they say otherwise. There, repeats differed by up to 1.6×. So most
choices were made by counting the work, and close ones by alternating the variants 40 times in one process.

## The sets

`scripts/vectors/run build_set` embeds sentences of Debian's documentation, with 4,096 held-out headings and sentences as queries. The encoders run with int8
weights and at most 48 tokens, so the vectors differ slightly from those of the float models.

| Set | Size | Cosine of rank 1; of rank 20; of a random pair |
|---|---|---|
| `minilm` | 1M × 384 | 0.75; 0.59; 0.08 |
| `mpnet` | 300k × 768 | 0.69; 0.55; 0.14 |

## Roofline

At recall 0.95 on `minilm` a query reads 385 blocks of row entries (345 KB), 265 of centroid entries (240 KB), 200 int8 rows (77 KB), 288 groups (110 KB,
always the same) and about 22 float vectors (35 KB). The scan kernel needs about 24 ns a block, but took 130 ns with scattered blocks and 95 with adjacent
ones: one core got 7 to 9 GB/s. The 0.7 MB that are not cached so take about 80 µs, and that is the limit here, not the arithmetic, which is about 35 µs.
Only fewer bytes would help much.

## Decisions

**Lists take inserts in place.** The first plan put the entries into the exact index's segments, where filters and lifetimes come for free. But a full merge
takes seconds at a million rows and blocks the minor ones, and the tails meanwhile would cost more than the search; a young segment also adds a mostly empty block
to every list. Now an insert appends four entries, readers take no lock, and there are no segments. Expired rows stay until the next full merge of the exact index, after
which every list is copied. The price: all versions of a hot document, until then, are scored by each query near it.

**Adjacent blocks.** We guessed that software prefetches would make the placement of blocks irrelevant. Copying each list into adjacent blocks gave 132 → 102 µs. The copy runs
after a build and after each full merge, and replaced a free list.

**Two levels of the same cap.** The centroids are entries in the lists of 2√L groups, three each, and a group's cap limits their scores. The prototype had found no gain in
skipping groups, but had no spilling there.

| Margin of a group's cap | 0.5 (nearly linear) | 0.2 | 0.12 | 0.06 | 0 |
|---|--:|--:|--:|--:|--:|
| Blocks of centroids; of rows, at recall 0.95 | 2,475; 364 | 359; 373 | 193; 427 | 131; 542 | 96; 724 |

0.16 was kept. A graph over the centroids was rejected on paper: it reads about as much, in dependent steps, and a selective filter would need a whole traversal to cap one row.

**Rows have no scale.** The kernel sums the squares of the int8 codes beside the dot product, which saves a cache miss. The query has 13 bits instead of 7, so the error of an estimate is the row's alone, about 0.0004.

**Signs in the principal subspace.** If 90% of the residuals' variance fits in half of the dimensions, an entry has signs only for those.

| Set | Signs | Blocks; int8 rows at 0.95 | µs at 0.95; at 0.99 | Bytes a row |
|---|--:|--:|--:|--:|
| `mpnet` | 768 | 441; 144 | 112; 253 | 1,285 |
| | 320 (chosen) | 448; 218 | 106; 214 | 1,046 |
| | 128 | 465; 614 | not compared | 941 |
| `minilm` | 384 (chosen) | 646; 197 | 102 | 671 |
| | 192 | 641; 342 | 108 | 563 |

We expected a quarter less time on `minilm` and 45% on `mpnet`. The int8 rows that replace the signs are random reads, and cost more than their bytes.

**Training** splits the sample recursively, and then compares each row only with the 64 neighbors of its centroid: 44 CPU s for 18,572 lists, against the prototype's 213 on a faster processor.

**Filters** were first evaluated on the exact index's segments, with a table of each record's last two locations that mapped an entry to its bit ([replaced](#filters-by-record)).
Few matches are scored directly, and the caps of the best are looked up in their lists. Either plan gives up when the other would have ended.

**The inner product** folds a row's norm, relative to the sample's 99.9th percentile, into the weights of its entries. An extra dimension was rejected, because it pads 384 to 448 even for unit vectors.
Its recall was tested only on synthetic vectors.

## The worst queries

The share of queries below a recall of 0.85, at a mean of exactly 0.95 on `minilm`:

| Cap of a list; margin of an entry | Blocks of rows | Below 0.85 | Miss their best row |
|---|--:|--:|--:|
| The prototype's; 2σ | 427 | 8.6% | 2.3% |
| Half of the best list's score subtracted, not an eighth; 1.5σ | 370 | 7.2% | 1.9% |
| The same; 1.2σ (chosen) | 385 | 7.1% | 1.6% |
| 0.7 subtracted, three lists a row; 0.6σ | 684 | 4.0% | 1.1% |

A low entry margin spends the permitted misses evenly, on rows near the threshold. But no shape reached a 5th percentile of 0.85 as cheaply as two more steps of effort, so the calibration asks for that
percentile, and the mean ends above its target.

## What gained nothing

| Change | Effect at recall 0.95 |
|---|---|
| SOAR's λ of 0.7 or 3 instead of 1.5; 16 or 64 candidates instead of 32 | Within 8% of the blocks |
| Three lists a row instead of four | The same time, 9% less memory; at 0.99, 6% more blocks and 40% more lists |
| Twice the lists; twice the groups | The same total of blocks, and a definition of twice the size; 4% fewer blocks |
| Caps that use the 4th or 16th best list, or a quadratic term | The same tail |

## Ten million rows

A definition for more than 16 GiB of float vectors ranks by the int8 estimate and reports it, so a search reads no float. With the `disk` engine, vectors beyond 1 GiB and the exact index's codes are in
nameless mapped files.

The first run at 10M × 768 never reached a search. After 8,900 CPU s the *exact* index was still being built; its search for anchors makes up to 12,000 exact searches, at each growth by a quarter.
A vector with a recall now keeps the exact layout that it had at 128 MiB of codes.

`BenchmarkSyntheticScale` then ran on the busy machine, with rows that are **synthetic**: each is a row of `mpnet` plus 0.6 times the difference of two others. The queries are real. Everything was in memory, so the files were not measured at this size.

| Measure | Target | Three runs of one build |
|---|---|---|
| Searches a CPU second, on four goroutines beside 1,000 updates/s, whose CPU counts | 1,000 at recall 0.95 | 945 (**missed**), 1,004, 1,026 at recall 0.960; 5th percentile 0.80 |
| Bytes a row: the index; the record's header and locations | 1,500 | 998; 80 |
| CPU time of training; of a build; size of the definition | | 357 s; 2,350 s; 54 MB |

Ten times the rows of twice the dimension cost about seven times the time of `minilm`. The build is the open problem: a restart on 16 cores takes 2.5 minutes, because the lists of a row are not stored.

## Filters

Random filters on `minilm`, each at its own effort for a mean recall of 0.95. Unfiltered searches needed 27, and took 149 µs in the same run.

| Matching rows | 1 in 2 | 1 in 10 | 1 in 30 | 1 in 100 | 1 in 1,000 |
|---|--:|--:|--:|--:|--:|
| Effort; µs | 26; 235 | 25; 365 | 25; 616 | 27; 1,659 | 30; 281 |

At 1 in 100 the lists were tried first and gave up, so the matches are now scored directly up to 15√N instead of 6√N. We had expected filters to need the effort of recall 0.99, as in the prototype.
At that effort, the tenth of `local-real`'s reads that have a filter took 45% of the search time. Once filters have been sampled, the calibration uses what they need.

## Against faiss and ScaNN

`scripts/vectors/run measure_peers`, at `92e0e70`: three rounds in one run, on six cores of the busy machine. The first 1,024 queries chose each setting, and 3,072 others were measured.
The peers' times include a Python call. The ratios compare medians.

| Set | Target | genpin: recall; µs | faiss's best: µs | ScaNN's best: µs | × faiss (target 8) | × ScaNN (target 2) |
|---|--:|---|---|---|--:|--:|
| `minilm` | 0.95 | 0.954; 137, 129, 193 | HNSW32: 638, 500, 620 | 741, 699, 669 | 4.5 | 5.1 |
| | 0.99 | 0.992; 402, 338, 466 | HNSW32: 2,818, 2,290, 2,688 | 1,653, 1,841, 1,830 | 6.7 | 4.6 |
| `mpnet` | 0.95 | 0.959; 134, 149, 133 | IVF fast-scan: 547, 565, 557 | 574, 619, 677 | 4.2 | 4.6 |
| | 0.99 | 0.992; 245, 284, 259 | HNSW32 with SQ8: 1,434, 1,529, 1,387 | 1,439, 1,549, 1,867 | 5.5 | 6.0 |

The target against faiss is missed: it would need 70 to 80 µs, the time of the memory reads alone on this processor. The prototype itself was not run on these sets; its ranking is the first row of the table of the worst queries.

No machine had AVX-512, so those two kernels were neither tuned nor timed. Their machine code ran in the Bochs emulator on random inputs of four widths, and gave the bits of the AVX2 kernels.
The arm64 kernels passed the kernel tests and the test of fixed bits under QEMU, and were not timed either.

## In the cluster

One run at `1af6a5d` on an idle Zen 3 with 32 CPUs, with `--set vector_set=minilm --set recall=0.95 --set document_count=1000000`. No answer was wrong. The steps of a profile share one cluster, so they are not independent runs.

`local-real` had 200,000 customers and steps of 12 s, and `local` steps of 10 s. Queries are uniform, not Zipf.

| Profile | Offered; answered reads/s | Errors | p50; p99 ms | Cores; of the document hosts | Recall; 5th percentile |
|---|---|--:|---|---|---|
| `local` | 30,000, twice | 0 | 1.8–2.0; 5.8–5.9 | 9.0–9.2; 3.1–3.3 | |
| `local-real`, at the first cautious effort | 5,000 | 0 | 2.0; 17 | 8.0; 4.4 | 0.989; 0.95 |
| `local-real` (the generator fell behind, so invalid) | 30,000; 29,959 | 0 | 598; 1,753 | 20.4; 14.7 | 0.977; 0.90 |
| `local-real` | 30,000; 27,932 | 24,976 | 999; infinite | 19.7; 14.1 | 0.977; 0.90 |
| `local-real` | 30,000; 25,539 | 53,590 | 614; infinite | 20.1; 14.3 | 0.979; 0.90 |

**The target is missed by far:** a read costs the document hosts 490 to 560 µs, where 270 are allowed. We had extrapolated from the lone query at a mean recall of 0.95. What that left out:

- The bound on the worst queries raises the effort from 27 to about 32, and the mean to 0.977. That is about 1.5 times the work.
- The tenth of the reads that have a filter, of about 4% of the documents, took 40% of the search time in a run at 2,000 reads/s.
- The calibration's exact searches were at least 7% of a host's profile.

Not found: why the queues grew while the two hosts used 14 of their 24 processors. The first things to check are the balance between the replicas, and the scheduler's passes, in which one slow filtered search delays up to 127 others.
The next thing to build is a cheaper plan for filters of 1 to 10%, such as a 1-bit code for each row in the order of the segments, as one more cap.

`peer` had servers on six CPUs, no filter, and steps of 6 s, while PostgreSQL's index was being built on ten other CPUs. PostgreSQL 18 with pgvector 0.8 ran afterwards on the same six, with the same vectors and writes, for 8 s at each of 6, 8 and 12 connections.
It had `halfvec` HNSW with `m` 24 and `ef_search` 64, at recall 0.954. No other index of it was tried, so its best may be faster.

| | Reads/s | p99 ms | Cores | Recall |
|---|---|---|---|---|
| genpin | 3,000; 6,000; 8,000; 10,000; 12,000 | 7.7; 5.6; 7.6; **12.2**; 6.6 | 2.9; 3.1; 4.0; 4.4; 4.0 | 0.972–0.986 |
| PostgreSQL | 2,010; 1,892; 1,847 | 4.8; 9.6; 13.4 | 5.8–6.0 | 0.954 |

That is 6.0 times at the highest step, and 4.0 times at the highest below which every step met 10 ms. The target of 5 is so not shown reliably.

## The second design

Times on the busy machine differed by 2× between runs, so options were compared by a **cost**: 80 ns for a scanned block, 60 for an int8 row and 22 for a block whose row numbers alone are read. Close ones
alternated every 32 queries in one process.

**Roofline.** One core of the Zen 3 reads a cache line of a long run in 5.3 to 6.2 ns, and a random one in 10 to 13, whatever the prefetch distance from 4 blocks on and whatever the hint (T0, T2, NTA).
Four runs at a time take 3.7 to 5.3 ns a line. A query at the calibrated effort reads about 14,000 lines, so it cannot take much less than 70 µs, and the cluster's 30,000 a second read 27 GB/s.
Queries of one batch share almost none of 18,572 lists, so batching was not built. The tables already had huge pages.

### The cap of a list

We dumped the 800 nearest lists and the entries of the true top 20 of each query, and fitted the cap by a random search. The figures are blocks of rows on `minilm` when 3% of the queries are below a recall of 0.85,
averaged with those at a mean of 0.95 and 0.97.

| Terms beside the list's score | Blocks |
|---|--:|
| The best list's score, as before; refitted | 607; 595 |
| That, and quadratic terms | 583 |
| That, and the list's size and share of first entries; or its members' mean cosine | 579; 537 |
| That, and the list's similarity to the best list; or to the best 8 | 564; 534 |
| That, the scores of the 4th and 16th lists, and the list's rank | 479 |
| All of them | 414 |

So the earlier attempt with the 16th list had failed only because it kept the slope of 1.25. With the routing counted, and both sets in the objective, the mean score of the nearest 16 lists and a slope of 2.75 gained as much as
the rank, which a narrow filter could not look up cheaply. Statistics of each list added 3%, and were not built. A lower cap for a row's second to fourth entries gained nothing.

The steep line alone needs twice the margin for a filter of 1 in 10,000, whose best rows are far from the query, and filters share one effort. So the cap is the higher of it and a shallow line.

| Cost in µs on `minilm`, at an equal tail | No filter | 1 in 10 | 1 in 25 | 1 in 64 | 1 topic of 64 |
|---|--:|--:|--:|--:|--:|
| Effort that it needs; cost | 30; 82 (98 before) | 30; 154 | 29; 151 | 27; 191 | 30; 744 |

The constants were fitted to the queries that are also measured, on `minilm` and `mpnet`. They are seven numbers, and three synthetic sets cost the same as before within a quarter. But on one with tight clusters
of 32 dimensions, a filter of 1 in 10 needs 15 steps of effort more than no filter, where it needed 9. [The calibration](index-definitions.md#filters-that-are-not-known-yet) changed for that.

No margin on the estimate of a centroid, a first round of 48 blocks and a slightly higher margin of an entry together saved 3%. The group's cap gained under 2% from the same terms.

### Filters by record

A filter of 4% made a search scan 2,700 blocks and test 4,400 entries, each with a cache miss in the table of locations. Now the live segment has a second copy of its postings and columns, numbered by record, so a filter's
result is a bitmap of 125 KB that entries index directly. The few matches of the other segments are translated one by one. The table of locations (16 B a row) is gone.

A round first reads only the row numbers of its blocks, one cache line of 14. If at most two a block match, it estimates those from their int8 rows, and scans only the blocks of the good ones for their caps. The ranking is unchanged by that.
With the new cap, 1 in 25 fell from about 540 to 270 µs in runs at a similar load, and 1 in 64 from 880 µs to a cost of 200.

- Go's nil check of `block.Rows` loads the block's first line, so the prefetch waited for memory and every block cost two lines. Avoiding it took 310 µs to 274.

### A sketch for each row

The `assistant` read matches under 1% of the documents, where both plans read thousands of int8 rows at 75 ns each. So a row also has a 1-bit code relative to its nearest group, in one cache line under its number.
In a filtered search it is a further cap, with a margin of 2.25σ at effort 30. Both plans read it before the int8 row. It costs 64 B a row, and 0.001 of recall; a margin of 1.65σ cost 0.006 and saved 5% of the int8 rows.

| µs at effort 30, on the busy machine | 1 in 10 | 1 in 25 | 1 in 64 | 1 in 150 | 1 in 1,000 | 1 topic of 64 |
|---|--:|--:|--:|--:|--:|--:|
| Without; three runs | 237–292 | 248–297 | 359–380 | 594–799 | 162–199 | 1,370–1,452 |
| With popcounts in Go, 37 ns a match | 215–253 | 252–282 | 395–434 | 401–460 | 176–196 | 826–905 |
| With an AVX2 kernel, 23 ns a match; other runs and random filters | 185–207 | 221–224 | 356 | 323–366 | 179–225 | 577–679 |

Wrong guess: 12 ns a match, the time of its cache miss. The filters of the first two rows were every nth row, whose sketches may have competed for cache sets.

### Small changes

| Change | µs of a search at effort 30 |
|---|---|
| Scan 2; 4; 8 lists at a time | 117.5 → 115; 111; and 111 → 104 in another run |
| Drop the candidates below the threshold before partitioning | 117.5 → 113.5 |
| Take a first threshold from the highest caps, found by folding them, before the others become candidates | 105.5 → 96 at effort 25; on `mpnet` 109 → 98 |
| The Hadamard transform in AVX2 | Not measured alone; it was 2 to 3% of the profile |
| A binary search without branches among the finalists | No effect |
| Non-temporal prefetches for the lists of rows; rounds of at most 128 blocks; batches of 20 candidates | No effect |

A list is now runs of adjacent blocks, not a reference for each block. That was not measured by itself.

### Results of the second design

**Lone queries.** Three alternating rounds on the shared machine, at a load average of 50 to 90 and in the idle scheduling class. Only the peers' indexes that had been fastest before were built. The ratios compare medians.

| Set | Target | genpin: recall; µs | faiss's best: µs | ScaNN: µs | × faiss (target 8) | × ScaNN |
|---|--:|---|---|---|--:|--:|
| `minilm` | 0.95 | 0.958; 175, 122, 121 | 608, 579, 584 | 718, 718, 699 | 4.8 | 5.9 |
| | 0.99 | 0.992; 316, 271, 274 | 2,785, 2,908, 2,731 | 2,099, 2,077, 2,427 | 10.2 | 7.7 |
| `mpnet` | 0.95 | 0.954; 160, 134, 142 | 663, 635, 759 | 796, 831, 1,053 | 4.7 | 5.9 |
| | 0.99 | 0.991; 240, 233, 257 | 1,591, 1,709, 2,040 | 2,022, 1,861, 2,370 | 7.1 | 8.4 |

We had expected 6 to 7 at 0.95 from the index alone, which took 79 µs on `minilm` in a calmer minute. The difference was not explained.

**Ten million synthetic rows of 768 dimensions**, before the sketches, in a scratch harness of package `capped` alone: no record headers, visibility or hits, and inserts in place of updates. Four goroutines beside 1,000 inserts/s
made 1,449, 1,462 and 1,535 searches a CPU second at a recall of 0.951, and 1,314 to 1,435 at 0.956. The 5th percentile was 0.80. `BenchmarkSyntheticScale` was not run again.

**In the cluster: still missed.** One run of `local-real` with 4 million customers on a quiet Zen 3, in steps of 10 s at 30,000 reads/s. The scheduler's least pass and the prefetch hint were switched between the steps. No answer was wrong.

| Least queries of a pass | Answered | Errors | p50; p99 ms | Cores; of the document hosts; stolen | Recall; 5th percentile |
|---|--:|--:|---|---|---|
| 2 | 29,056 | 10,475 | 459; infinite | 14.7; 9.2; 1.7 | 0.980; 0.90 |
| 1 | 26,686 | 33,232 | 1,278; infinite | 13.5; 8.4; 1.5 | 0.967; 0.85 |
| 4 | 29,897 | 1,845 | 754; 2,130 | 14.2; 8.4; 1.1 | 0.967; 0.85 |
| 2, with non-temporal prefetches | 29,882 | 0 | 352; 721 | 14.3; 9.0; 0.05 | 0.968; 0.85 |
| 2 | 29,828 | 0 | 274; 532 | 14.1; 8.9; 0.02 | 0.971; 0.85 |

`local` took 10.6 and 9.0 cores in the same session. A read now costs the document hosts 300 µs instead of 490 to 560, and the calibration with sampled searches took 4.8 s and chose effort 30.

**Reads still queue, beside 15 idle processors of the document hosts, and the cause is not found.** The scheduler's defect was real, but it was not the only limit, and we wrongly blamed the shared machine for the rest.
The rate is about the same as when a search cost 1.7 times as much, which suggests a limit outside the search: a gateway's loop or its 512 permits, with a further round for bodies that are not cached, or the generator's receivers.
Next: compare `genpin_gateway_read_duration_seconds` with the client's latency, and profile `gateway-0` and `generator`.

The cause was later found in [the client's document cache](client-document-cache.md#the-lock-that-limited-a-process-k1100).

Not measured again: `peer` (the run timed out, with no output), the hybrid and `assistant` reads, and the p99 during a training.

## On AVX-512

The kernel tests and the test of fixed bits pass on a Zen 4 with VNNI. Nothing below was kept. Variants alternated every 32 queries in one process on a busy machine, which makes equal variants agree within 1%.
The index had a million MiniLM vectors and 40,000 updates, and the effort was 30. All variants returned the same hits.

| Scan of the entries | CPU µs of a search, three rounds |
|---|---|
| As it is: prefetch 4 blocks ahead, 8 lists at a time | 160, 165, 159 |
| 2 blocks ahead; 8 blocks | 167, 173, 166; 178, 182, 174 |
| 8 blocks ahead, into L2; only each block's header | 182, 183, 173; 206, 214, 206 |
| Non-temporal prefetches | 160, 165, 159 |
| 3 lists at a time; 16 | 171, 175, 170; 176, 182, 179 |

So the constants from the Zen 3 are the best here too. The scan is 45% of a search, at about 6 ns a cache line, which is what one core gets from memory.

A search with a filter of 2 or 6% takes 450 to 550 µs, and its 99th percentile 1.2 to 2 ms. A quarter of that builds the bitmap of matches.

| Change | Time of a filtered search |
|---|--:|
| Estimate the number of matches from 1,024 words of the bitmap | 2% less |
| Merge bitmaps eight words at a time, or as four streams | 0 to 4% less |
| Prefetch the summaries of the young segment's matches | No effect |
| Test a block's rows in a function of its own, without an iterator | 2 to 6% more |

Together that is under 1% of a host's time, because a tenth of the searches have a filter.
