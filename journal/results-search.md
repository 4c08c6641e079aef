# Search performance

These figures were measured on commit `8aafbad` or earlier. "The previous release" is `a358601`.

Search is exact, so its cost depends on the data. A host has one index for all its document shards, and picks its layout from a sample of the vectors:

| Data | Layout | A query reads |
|---|---|---|
| Text embeddings, and most other data | 4-bit codes of the principal directions | All those codes, once for a batch, then the int8 codes of the few rows that pass |
| Tight, well separated topics | Clusters | A few hundred KB |
| No structure, and hundreds of dimensions | int8 codes only | All those codes, once for a batch |

The layout never changes a result. The 4-bit codes add up to 13% to the memory of the vectors.

- **After a start, a restore or the initial load,** a shard trains the layout on all its cores before it answers, for at most 10 s. That takes under a second for 100k × 300, and 11 s for 50k × 1,536.
- **Later it is trained in the background,** when the data has grown by a quarter or has drifted.
- **A backfill or a move of documents slows down while the host is being searched,** so that merges keep up: to about 50,000 rows/s with 128 dimensions, and 12,000 with 768 (`BenchmarkBackfill`).

The tables give CPU µs for a top-20 query, without filters or history, as the median of three runs. The machine was an AMD Zen 5 virtual machine under heavy load from other
programs, so repeats differ by up to 2×. Each case checks one query against brute force. The kernels use AVX-512 VNNI unless stated; `GODEBUG=cpu.avx512f=off` selects AVX2.

## Real vectors

`words` is spaCy's `en_core_web_lg` word vectors. `debianraw` is paragraphs of Debian's package descriptions, as weighted sums of those, with a mean cosine of 0.56. `debian` is the
same without that common component. Queries are held out. Embeddings from transformer models are unmeasured.

| Set | Size | Kernels | Lone query | Batch of 4 | 16 | 64 |
|---|---|---|--:|--:|--:|--:|
| `debian` | 80k × 300 | VNNI | 245 | 143 | 142 | 140 |
| `debian` | 80k × 300 | AVX2 | 324 | 337 | 292 | 310 |
| `debianraw` | 80k × 300 | VNNI | 302 | 144 | 120 | 136 |
| `debianraw` | 80k × 300 | AVX2 | 342 | 313 | 248 | 270 |
| `words` | 100k × 300 | VNNI | 593 | 242 | 182 | 169 |
| `words` | 100k × 300 | AVX2 | 754 | 453 | 464 | 474 |

To measure your own vectors, write them as `PREFIX-base.fvecs` and `PREFIX-query.fvecs`:

```sh
GENPIN_VECTOR_SETS=PREFIX go test ./internal/vector -run '^$' -bench RealVectors -count 3
```

Concurrent reads share a scan without any setting: a search waits for the running scan to end, or for 4 queries (8 without 4-bit codes). Idle cores divide a larger batch by queries, and a scan of a large index by rows.

### Roofline

`debian` keeps 216 directions, and `words` 296. The core does 410 multiply-adds per ns with VNNI, and streams about 40 GB/s.

| | `debian` | `words` |
|---|--:|--:|
| Reading the 4-bit codes, which bounds a lone query | 250 | 410 |
| Their multiply-adds, which bound a large batch | 42 | 72 |

A lone query is near its bound. A large batch takes 2.3 to 3.3 times its bound: the kernel runs at 55 to 70% of the peak, and the rows that pass cost another 55 to 65 µs, mostly in cache misses.
The previous release was already bound by arithmetic in large batches: with VNNI, batches of 64 are no faster than they were, and up to 30% slower on `words`.

## Synthetic vectors

Embeddings have a falling spectrum, loose topics and a mean cosine of 0.7. Topics are 1,000 clusters with a cosine of 0.6 inside each, as in `genpin-bench`.

| Data | Size | Lone query | Batch of 4 | 16 | 64 |
|---|---|--:|--:|--:|--:|
| Embeddings | 50k × 384 | 408 | 200 | 165 | 155 |
| Embeddings | 50k × 768 | 1,270 | 442 | 294 | 323 |
| Embeddings | 50k × 1,536 | 3,380 | 1,080 | 681 | 588 |
| Topics | 100k × 128 | 25 | 22 | 20 | 20 |
| Topics | 1M × 128 | 59 | 60 | 68 | 81 |
| Topics | 200k × 768 | 89 | 84 | 82 | 90 |
| Uniform | 100k × 128 | 377 | 196 | 124 | 100 |
| Uniform | 1M × 128 | 4,960 | 1,960 | 920 | 496 |
| Uniform | 200k × 768 | 8,910 | 3,940 | 813 | 780 |

Other cases, at 100k × 128 with topics, in batches of 16 unless stated:

| Case | µs |
|---|--:|
| Filter that keeps 0.1% / 1% / 10% / 50%, lone query | 22 / 30 / 108 / 24 |
| Filter with one value 65,536 times, lone query | 1,970 |
| k = 1,000 | 1,140 |
| Cosine of 0.4 / 0.5 / 0.8 inside a topic | 96 / 102 / 14 |
| 20 / 10,000 topics | 59 / 150 |
| Uniform data, and a query into 10,000 equal / nearly equal vectors | 1,360 / 314 |
| After 99% were retracted: until the merge that this triggers / afterwards | 918 / 14 |

```sh
go test ./internal/vector -run '^$' -bench 'Search$|Embeddings|ClusterShapes|Filters|Duplicates|MassRetraction' -count 3
go test ./internal/vector/kernel -run '^$' -bench 'Peak|ScoreTiles' -count 3
```

## In a cluster

A search costs more in a host than above: its caches are cold, a third of the benchmark's reads also search history, and a tenth are filtered. These are short runs with every answer checked, and count the whole host's CPU time.
[Performance](results-one-machine.md) has whole clusters.

| Profile | Documents | Processor | Searches/s | CPU µs a search | A batch in the host: p50, p99 ms |
|---|---|---|--:|--:|--:|
| `local` | 100k × 128, topics | Zen 3, AVX2 | 30,000 | 110 | 0.5, 1.7 |
| `local-wide` | 200k × 768, topics | Zen 5, VNNI | 5,000 | 340 | |
| `peer` | `debian` | Zen 5, VNNI | 12,000 | 200 | |
| `local-real` | `debian` | Zen 3, AVX2 | 30,000 | 470–500 | 3.5–5.8, 22–57 |

The last run nearly saturates its 32 hardware threads. Its kernel is bound by the vector units, so **size an AVX2 cluster for about twice the cores of one with VNNI**.

```sh
bin/genpin-bench run --profile local-real --set vector_set=PREFIX --set customer_count=100000 --warm-up 1s --duration 5s --cpu-profile document-0-0
```

- Much of a search's cost is fixed, so keep all document shards on one host while they fit, and add replicas for throughput.
- Merges took 5% of a core in the `local` run. They use up to half of the cores when searches are slowed by unmerged rows. A search never waits for a merge or an insert.
- A search with k above 100, or with over 256 filter values, runs beside the others on at most half as many cores, so that it delays no other batch.

## Processors

| Processor | Kernels | Speed |
|---|---|---|
| x86-64 with AVX-512 VNNI, or with AVX2 | Tuned | As above |
| arm64 with dot-product instructions | Dot products in assembly, the rest portable | Unmeasured; tested under emulation |
| Other | Portable | 20 to 90 times slower than VNNI |
