# Performance of other workloads

These figures were measured on commit `8aafbad` or earlier. "The previous release" is `a358601`.

The machine is the Zen 5 of [Performance](results-one-machine.md#method), and a range covers three runs.

## PostgreSQL

```sh
genpin-bench run --profile peer --server-cpus 0-5 --generator-cpus 8-23 --warm-up 3s --duration 4s --reads-per-second 15000,20000,25000,30000,36000
```

Both systems have six cores and no replica, and take 5 events for every 3 reads. The runs alternate, with at most 0.12 cores of steal time. PostgreSQL 18 with pgvector 0.8 answers the same read from one snapshot,
to closed-loop connections for 10 s, with its fastest index at a recall of at least 0.95. genpin's search is exact, its load is an open loop, and no answer was wrong. Cells give each run.

| Vectors | PostgreSQL's index | Its reads/s | Its p99 ms | genpin's highest rate with p99 ≤ 10 ms | Its cores | Ratio |
|---|---|--:|--:|--:|--:|--:|
| Synthetic | IVFFlat, one probe | 10,600, 10,600, 12,400 | 3.9–4.6 | 20,000, 15,000, 30,000 | 3.5–4.1 | 1.9, 1.4, 2.4 |
| The same on the Zen 3; the third run had 0.9 cores of steal time | | 13,500, 13,900, 15,300 | 2.8–3.3 | 30,000, 36,000, 25,000 | 4.4 | 2.2, 2.6, 1.6 |
| `debian` | HNSW, `ef_search` 34 | 4,700, 3,300, 3,700 | 6.0–7.8 | 18,000, 12,000, 15,000 | 4.7–4.8 | 3.8, 3.7, 4.1 |

The `debian` runs stepped from 8,000 to 18,000 reads/s, with a warm-up of 1 s. With synthetic vectors the tail is the limit, not the CPU: 36,000 reads/s had a p99 of 11 to 26 ms on the Zen 5.
A cold cluster that starts at 25,000 reads/s or more has a p99 of 160 to 700 ms for its first seconds.

## Interfaces

```sh
go test ./test/workloads -run '^$' -bench 'Interfaces/(stream|unary|http|python)' -benchtime 8000x
```

The cluster has one gateway, no replicas, and the data of `local` with 100,000 customers. A read returns 200 features, a walk and 20 documents with 21 KB of text, to 64 callers in a closed loop.
The gateway's CPU time includes its fixed cost, so it is higher at a low rate. `GENPIN_PYTHON` names an interpreter that has the `genpin` package; it uses every returned value.

| Interface | Gateway µs a read | Relative to the first row | Client µs a read | Reads/s of a process |
|---|--:|--:|--:|--:|
| Go client, packed features | 129–172 | | | |
| Go client, named features | 161–196 | 1.1–1.3 | | |
| Unary gRPC, packed | 205–256 | 1.5–1.6 | | |
| Unary gRPC, named | 256–332 | 1.9–2.0 | | |
| HTTP/JSON, packed | 242–296 | 1.7–1.9 | | |
| HTTP/JSON, named | 251–306 | 1.8–2.0 | | |
| Python, asyncio | 105–152 | 0.7–1.2 | 207–246 | 4,000–4,800 |
| The same in four processes | 150–195 | 1.0–1.5 | 210–267 | 3,100–3,800 |
| Python, threads | 349–451 | 2.5–2.7 | 660–869 | 1,200–1,600 |
| The same in four processes | 270–364 | 1.8–2.8 | 661–850 | 1,300–1,600 |
| Python, threads pinned to one core | 159–191 | 1.1–1.5 | 264–348 | 2,800–3,600 |

A lone read takes 0.7 to 0.9 ms from the Go client and 0.9 to 1.15 ms from Python, and costs the gateway the same.

At the peak, with `--profile local --set customer_count=200000 --set interface=NAME --warm-up 2s --duration 5s` and at most 0.3 cores of steal time, no measured read failed:

| Interface | p50 ms | p99 ms | Gateway cores | Start |
|---|--:|--:|--:|---|
| Go client | 1.2–1.5 | 2.8–10 | 3.9–4.3 | Cold, no error |
| Unary gRPC | 1.5–1.9 | 16–29 | 5.6–6.0 | Cold; 3,900 to 7,300 reads of the warm-up failed |
| HTTP/JSON | 1.8–2.4 | 6.4–13 | 6.2–6.4 | After 10,000 reads/s, no error |

## Not measured again

**These figures are those of the previous release**, which had one process for each shard replica. Ingest and restarts are from the 32-core machine, the others from 8-core virtual machines (Zen 5).
`-bench` names a benchmark for `go test ./test/workloads -run '^$' -timeout 1h`. That package also has `Filters`, `Vectors`, `MassRetraction`, `LargeAccount`, `LargeTransaction`, `Burst`, `HotKeys`, `IDPatterns` and `Sizes`.

### Ingest

Each run has 3,000 checked reads/s and lasts 10 s. No run had an error or a wrong answer.

```sh
genpin-bench run --profile peer --set events_per_read=0 --reads-per-second 3000 --duration 10s --warm-up 3s --events-per-second 500000 \
  --set shape.replica_count=2 --set shape.outbox_node_count=3 --set shape.coordinator_count=3
```

| Streams | Events a transaction | Events/s | Visibility p99 | Read p99 | Server cores |
|---|---|---|---|---|---|
| 1 | 1 to 10 | 100,000 | 37 ms | 4.0–4.5 ms | 4.2–4.4 |
| 4 | 100 | 500,000 | 47–51 ms | 7.8–9.6 ms | 7.3–7.8 |

The first row adds `--set stream_count=1 --set min_transaction_events=1 --set max_transaction_events=10`. These runs end before a replica begins to discard history.
On an 8-core machine, publication falls seconds behind at the second row's rate.

### Memory

`-bench Memory -benchtime 1x`. The ratio is a replica's resident memory over the bytes of its ids, names and values. The peak is taken while 50,000 events/s
with uniform keys run for two retention windows, and counts one window of history as data.

| Store | Live data | History | After the load | Peak |
|---|---|---|---|---|
| Feature, 8M rows | 1,728 MB | 640 MB | 1.18–1.19 | 1.37–1.40 |
| Graph, 16M nodes and edges | 1,061 MB | 24 MB | 1.46 | 1.43 |
| Document, 500k × 128 | 795 MB | 95 MB | 1.61–1.62 (two runs) | 1.61–1.64 |

The document store also holds quantized vectors and pruning tables, twice while it merges. A gateway's `document_cache_size` and the outbox's memory come on top.

### Restart

`-bench Restart -benchtime 1x`: from `SIGKILL` of a shard's only replica to the next answered read.

| Feature, 3M keys | Graph, 3M keys | Document, 1M × 128 |
|---|---|---|
| 1.5–1.8 s | 1.4–1.5 s | 2.8–3.0 s |

### Idle cluster

`-bench IdleCluster -benchtime 1x`: cores of `genpin up` and its 40 nodes. Nearly all of it is heartbeats.

| No traffic | With the changes of `--demo` |
|---|---|
| 0.28–0.33 | 0.52–0.79 |

These are three runs on one 8-core virtual machine. The cost of a wake-up differs between such machines by up to a factor of 2.
