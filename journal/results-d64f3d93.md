# Figures before the runs on real machines

This was the page on performance at `d64f3d93`. It keeps the figures that [the present page](../docs/performance.md) has replaced or left out, and the targets that they missed.

**The third table, unless a row names its commit, and Many machines, Faults and Capture are of `8aafbad` or earlier.** Each section links to its runs, targets and commands in the journal.

The **peak** is 30,000 reads/s beside 50,000 events/s. [`genpin-bench`](../docs/benchmarks.md) sent the load and checked every answer, and none was wrong.
Latency counts from the scheduled time, and a failed read as infinite. A range covers three runs, the worst included.

## One machine

The cluster and the generator shared a virtual machine with 32 CPUs of an AMD EPYC Zen 5 (AVX-512 VNNI) or Zen 3 (AVX2).

```sh
genpin-bench run --profile local --duration 5m --details   # 4 million customers; needs 50 GB of disk
genpin-bench run --profile PROFILE --set customer_count=200000 --warm-up 4s --duration 10s   # the rows with †
```

| Three runs of 15 s on a Zen 3; † of 6 s | Target | Measured |
|---|---|---|
| `local`: errors; p50; p99 | None; 1.5 ms; 4 ms | None; 1.9–2.1 ms; 5.8–7.3 ms, **missed** |
| `local`: server cores; visibility p99 | 6; 30 ms | 9.3–10.9; 33–47 ms, both **missed** |
| `local`: bytes of an answer | 7 KB | 2.1 KB |
| Highest rate with p99 ≤ 10 ms †, at `e478e9a` | 150,000 reads/s | 60,000, **missed**; 90,000 overloads the generator too |

| One run on a Zen 3 | Target | Measured |
|---|---|---|
| [`local-real`](approximate-index.md) on 1M MiniLM vectors at a recall of 0.95 | The peak at a p99 of 8 ms | Reads queue for 0.3 s or more and some fail, on 14 cores, **missed**. Recall 0.97 |

| Measure | Processor | Target | Measured |
|---|---|---|---|
| p99 on 12 cores; beside 8 busy threads † | Zen 3 | 15 ms | 5.4–7.2 ms; 7.2–7.4 ms |
| Cores at 300 reads/s † | Zen 3 | 2 | 1.6–2.0 |
| `local-split`: p99; cores † | Zen 3 | 7 ms; 12 | 10–13 ms; 12.7–13.4, **missed** |
| `local-wide`: p99 † | Zen 5 | 5 ms | 3.5–6.7 ms, **missed** twice |
| `peer` on six cores, synthetic vectors: six runs of `2b1060d` | Zen 3 | 3.5 × PostgreSQL | 32,000–36,000 reads/s in three runs, and less in three, against 12,300–15,700: 2.3 × for the best of each, **missed** |
| Its p99 at 15,000 reads/s | Zen 3 | Below PostgreSQL's 1.8–2.7 ms | 2.8–6.9 ms, and 130 ms while the host withheld 2.8 cores, **missed** |
| Its p99 in the first 2 s of a cold gateway, at 25,000 reads/s | Zen 3 | 20 ms | About 50 ms, **missed** |
| The same with real vectors | Zen 5 | 3 × | 3.7–4.1 × |

The runs with † last 5 to 15 s, and end before any checkpoint or cleanup of history. `peer` compares the reads/s within a p99 of 10 ms. PostgreSQL 18 with pgvector 0.8
answers the same read from one snapshot, with its fastest index at a recall of at least 0.95. See [the runs](results-one-machine.md), and
[where the latency goes](read-latency.md).

## Sites

`genpin-bench run --profile sites [--faults NAME] --details` emulates round trips of 30, 40 and 66 ms, with all 21 nodes and the generator on one 32-CPU machine. Each row is one run unless it says otherwise. No run had a violation.

| Measure | Method | Target | Measured |
|---|---|---|---|
| p99 of leased and `max_staleness` reads, worst site | The peak, three steps of 10 s with a bound of 500 ms, which held | 6 ms | 6.3, 219 and 6.8 ms, **missed** |
| p99 of default reads, by site | The same steps | 40, 40, 50 ms | 37, 38, 48 ms; 223–250 in the second step, **missed** there |
| p99 from submitting to readable at every site | The same steps | 400 ms | 336–348 ms |
| Copies of the log that enter a site | The same steps, counting all bytes | 1.3 | 1.03–1.05 |
| `site-loss`: errors; unavailable seconds; slowest append | 60,000 reads/s. **Invalid**: the generator was 81 ms late | None; 2; 2 s | 337,540 `OVERLOADED`; 9.0, both **missed**; 1.8 s |
| `site-partitions`: the same at the other sites | The peak, at `e478e9ab`; the worst of 13 faults | None; 2; 2 s | None; 0.21; 1.8 s |
| `membership`: errors | The peak | None | None |
| Idle cores with 48, 96 and 192 hosts | `BenchmarkIdleSites` at `38b845b`, with 6, 12 and 24 gateways | Linear, at most 2 | 0.54, 0.89, 1.76 |

The machine's host withheld 1.6, 5.1 and 1.3 cores in the three steps, and 3.7 in `site-loss`. No read failed during the loss itself or the restart. All errors came while the rebuilt document host had
only one of its two shards, which raised the other document hosts' CPU use by 60%. An earlier run, in which that lasted a second, had no error and 1.5 unavailable seconds. See [the runs](results-sites.md).

## Writes

Single runs on a Zen 3, with every node on one machine and one virtual disk.

| Measure | Target | Measured |
|---|---|---|
| `local` for 80 s, with checkpoints, backups and collection: visibility p50; p99 | p99 30 ms | 23 ms; 34 ms, **missed** |
| The same: the highest read p99 of any second | | 10 ms, against 6.6 ms for the run |
| Cores of the writes on `local` | | About 1.9, half of them in the outbox |
| 1,000,000 events/s for 30 s beside 3,000 reads/s: visibility p99 | Keep up | 30 s, **missed**. Their six copies are 1.15 GB/s, and the disk sustains 0.3 to 0.6 |
| The same for 14 s, with the files in memory | Keep up | 0.5 s, on 14 cores |
| Initial load of `local` | 125,000 customers/s | 66,000, **missed** |

An event of 190 bytes is written once by each outbox node and replica, and to the archive. A shard has one writer, which applies about 650,000 events/s, and far fewer
while it also collects their history. Use more shards for more. See [the runs](cost-of-a-generation.md).

## The disk engine

Single runs on a Zen 3, whose one virtual disk gives 80,000 to 130,000 random reads a second. See [the runs](disk-engine.md#measurements).

```sh
genpin-bench run --profile local-disk --duration 10m --details   # for uniform keys, add --set read_skew=0 --set write_skew=0
```

| Measure | Target | Measured |
|---|---|---|
| `local-disk` at the peak for 10 minutes: errors | None | **Missed:** with cold caches, a third of the reads in the 10 s of warm-up and 981 in the next second were refused; none after that |
| Its p50; p99; disk reads | p99 10 ms | 5.6 ms; 18 ms, **missed**; 50,000 a second |
| The same with uniform keys | | A quarter of the peak has a p99 of 8.5 ms. At the peak the disk saturates, and 13,700 reads/s are answered |
| Peak disk ÷ (live data + history) | 1.5 | 1.25 |
| Memory of a customer; an own document | 200 B; 64 B | 130 B; 11 B |
| Memory of a shared document of 768 dimensions, without mapped files | 1.5 KB | 1.3–1.6 KB, **not shown** |
| Restart of a host: features; graph; 100,000 shared documents | 5 s | 2.2 s; 1.7 s; 5.7 s, **missed**, because it rebuilds its search index |
| A backup after 1% has changed, in a test with 1,000 keys | 5% of a full one | Below 2.5% |
| All cached, against `memory` on `local` with 1M customers: cores; p99 | +15%; +15% | +22%; +19%, both **missed** |

## Search

CPU µs of a lone top-20 query on real sentence embeddings, as the median of three rounds on a busy Zen 3, where repeats differ by up to 1.5 ×.
Each peer has its fastest index and setting, chosen on other queries. The target of 2 × ScaNN is met. That of 8 × faiss is **missed**, except on MiniLM at 0.99.

| Vectors | Recall | [Approximate search](../docs/api.md#approximate-search) | faiss 1.16 | ScaNN 1.4 |
|---|--:|--:|--:|--:|
| MiniLM, 1M × 384 | 0.95 | 122 | 584 | 718 |
| | 0.99 | 274 | 2,785 | 2,099 |
| MPNet, 300k × 768 | 0.95 | 142 | 663 | 831 |
| | 0.99 | 240 | 1,709 | 2,022 |

```sh
scripts/vectors/run build_set minilm /var/tmp/vectors   # or mpnet
scripts/vectors/run measure_peers /var/tmp/vectors/minilm
GENPIN_VECTOR_SETS=PREFIX go test ./internal/vector -run '^$' -bench 'ApproximateSearch|RealVectors'   # your own PREFIX-{base,query}.fvecs
```

In a cluster with the million MiniLM vectors and `recall: 0.95`, on an idle Zen 3, in one run of short steps:

| Measure | Target | Measured |
|---|---|---|
| `local-real` at 30,000 reads/s | No error; p99 8 ms; 5 cores more than `local` (9–10.6) | **Missed:** 26,700–29,900 reads/s at a median of 0.3–1.3 s, with errors in three of five steps, on 13.5–14.7 cores. The cause is unknown |
| Its recall; 5th percentile | 0.95; 0.85 | 0.967–0.980; 0.85–0.90 |
| `peer` on six cores, with an earlier and slower index | 5 × PostgreSQL's 2,010 reads/s | Not shown: 12,000 reads/s at a p99 of 6.6 ms, but 12 ms at 10,000 |

Allow a document host 300 µs for such a read. The index alone makes about 1,450 searches/s a core on ten million synthetic vectors of 768 dimensions (target 1,000).

- A filter that matches 4% of a million documents takes about twice as long, one that matches 1% four times, and one that follows a topic six times.
- Keyword search of a million sentences takes 0.6 ms for a query of 11 words. The cost of a whole hybrid read is unmeasured.
- The index adds 0.75 KB a document at 384 dimensions and 1.1 KB at 768, and twice that while a new definition replaces the old.
- A host builds it at each start, in about 60 CPU µs a document, and answers no approximate search until then. Training takes 45 CPU s for a million documents.
- Exact search is linear in the documents, unless they form separate topics. With VNNI it takes 245 µs at 80k × 300 real vectors, and 5 ms at 1M × 128 uniform ones.
  Concurrent reads share a scan, which makes each up to 5 times cheaper. With AVX2, give it twice the cores.
- arm64 is unmeasured. Other processors use portable code, which is 20 to 90 times slower.
- After a start, a restore or the initial load, a shard trains its exact index for up to 10 s before it answers.
- While a host is being searched, a backfill or a move of documents slows to about 50,000 rows/s at 128 dimensions, and 12,000 at 768.

See the runs of [approximate](approximate-index.md) and [exact](results-search.md) search.

## Interfaces

A read returns 200 features, a walk and 20 documents with 21 KB of text, to 64 callers in a closed loop. This is one run on a busy Zen 3.

```sh
go test ./test/workloads -run '^$' -bench 'Interfaces/(stream|unary|http|python)' -benchtime 8000x
```

| Interface | Gateway µs a read | Client µs a read | Reads/s of a process |
|---|--:|--:|--:|
| Go client, packed features | 120 | | |
| Unary gRPC, named features | 290 | | |
| HTTP/JSON, named features | 382 | | |
| Python, asyncio | 90 | 316 | 3,100 |
| Python, threads | 183 | 897 | 1,200 |
| Python, threads pinned to one core | 130 | 385 | 2,500 |

Python **missed** its target of 300 µs on this processor, and its threads that of 3,000 reads/s. The Go client's document cache takes 15 µs a read, or 35 to 47 if no
document ever repeats. See [the runs](results-workloads.md).

## Many machines

`full` has 40 million customers and a million documents. It ran at the peak for 10 minutes, with TLS, on 24 virtual machines with 140 cores, of which genpin used 29.
Their network is slow: a round trip has a p99 of 10 to 16 ms. Each column is a single run.

| | Target | One outbox set | Two outbox sets |
|---|---|---|---|
| Initial load of 56 GiB | 300 s | 488 s, **missed** | 274 s |
| Errors in 18 million reads | 0 | 0 | 0 |
| Read p99 | 5 ms + 2 round trips | 42 ms, **missed** | 30 ms, **missed** |
| Visibility p99 | 100 ms | 225 ms, **missed** | 106 ms, **missed** |

- In 10 more minutes of power losses, partitions and a drain, no read or append failed. The slowest read took 475 ms.
- A host restarted at 400 to 440 MiB/s, which **missed** the target of 500. Draining 11 GiB took 107 s.
- 102 small machines answered 238,000 reads/s without document text. That is 80% of linear, which **missed** the target of 85%.
- On one machine of 8 cores, a restore of 4 million customers served reads after 29 s.

See [the runs](results-many-machines.md), which also derive a layout for three large servers.

## Faults

These [schedules](../docs/fault-schedules.md) ran three times at the peak, with 200,000 customers on one 32-CPU machine. In the first run, the machine's host withheld up to 4.7 cores.

| Fault | Target | Measured |
|---|---|---|
| One process fails: errors | None | None in two runs; 2,196 `OVERLOADED` in the first, **missed**, cause unknown |
| The same, except for the coordinator leader: p99.9 | 20 ms | 12–27 ms, **missed** in the first run |
| The coordinator leader fails: slowest default read | 300 ms | 181–724 ms, **missed** in the first run |
| A gateway is cut off: time until `/healthz` fails | 1 s | 0.8 s |
| The coordinator leader is cut from a shard: publication pause | 2 s | 0.9 s |
| A client asks for very large answers: the others' p99 | 2 × normal, which is about 6 ms | 9.5–44 ms, **missed** |
| [A split](shard-split.md) of features; the graph; documents, in one run of `dd4d95b` with 4 million customers: p99 | 1.5 × normal, which was 9.2 ms | 17 ms; 590 ms, both **missed**; 7.2 ms. No error |
| Three times the capacity of 4 CPUs, from 2; 64; 2,000 clients: goodput | 90% | 94–109%; 78–91% and 47–87%, **missed** |

See [the runs](results-faults.md).

## Capture

PostgreSQL 18, capture and the cluster shared a 32-CPU machine. A row has 200 floats, and the figures are medians of three or four runs.

| Workload | Measured |
|---|---|
| Updates, 10 in each commit | 29,600 rows/s, bound by PostgreSQL's decoding on one core |
| Initial copy of 4 million rows | 188,000 rows/s |
| One transaction of 2 million rows, beside 30,000 reads/s | 73 s, at a read p99 of 9 ms |
| A new copy of 4 million changed rows, beside those reads | 55 s, at a read p99 of 15 ms, which **missed** the target of 2 × normal |

Other appends wait 1 to 2 s for each million changed rows of a commit. See [the runs](results-capture.md).

## Kafka, loads and exports

Single runs on a Zen 3. The load and the export ran beside the peak on `local` with a million customers, where the read p99 of the median second is 4.8 ms.

```sh
GENPIN_KAFKA_JARS=DIRECTORY go test -run '^$' -bench Capture -benchtime 1x ./test/kafka -records 1500000
scripts/measure_data_flow.py scores.parquet --set customer_count=1000000 --set cluster_settings.outbox.backfill_events_per_second=450000
```

| Measure | Target | Measured |
|---|---|---|
| One Kafka capture of 50 columns, on about 7 cores: JSON or Avro; Debezium; with a schema in each record | 180,000 events/s | 340,000; 267,000; 207,000 |
| `load --replace` of 40 million scores | 120 s; 1 GiB | 104 s; 230 MiB. The default of `backfill_events_per_second` allows no less than 200 s, **missed** |
| Beside it: read p99 of the median second; the worst second; slowest visibility | 2 × normal; 1 s | 7.0 ms; 12 ms; 55 ms |
| `export` of 4.75 GB of stored data into 1.2 GB of Parquet | 200 MB/s | 12 s and 1.2 GiB: 396 MB/s of data, 100 MB/s of files |
| Beside it: read p99 of the median second; the worst second | No harm | 7.6 ms; 260 ms, **missed**, cause unknown |
