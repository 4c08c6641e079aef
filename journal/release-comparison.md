# Comparison with the released a358601

**Problem.** The figures of the new read path came from a machine with several cores of steal time. These are from an idle virtual machine with 32 CPUs of a Zen 3 (AVX2).
One `genpin-bench` drove both commits, `a358601` as `local-per-shard`. docs/performance.md has the commands. No run had a violation.

## `local`, full size, 2 minutes, in the order of the runs

| Commit | Seed | p50 | p99 | p99.9 | Visibility p99 | Cores | Steal | Checked answers |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `a358601` | 560138936 | 5.8 | 56 | 110 | 55 | 17.2 | 1.25 | 3,987,344 |
| `e8e97d9` | 3561293614 | 2.8 | 7.4 | 11.5 | 30.5 | 8.8 | 0.00 | 4,004,046 |
| `a358601` | 890047475 | 4.3 | 9.9 | 15 | 40 | 17.0 | 0.04 | 4,006,390 |
| `e8e97d9` | 506292124 | 3.0 | 8.1 | 12.8 | 31.5 | 9.2 | 0.01 | 4,004,678 |
| `a358601` | 2341098725 | 4.3 | 10.2 | 16 | 46 | 16.9 | 0.06 | 4,002,040 |
| `e8e97d9` | 2792298064 | 2.8 | 7.5 | 12.3 | 31.2 | 8.8 | 0.00 | 4,006,395 |

Only the first run had errors, 14,274 refusals in its warm-up. Both commits have one slow second about 30 s into the measurement (p99 18 to 31 ms), whose cause was not examined.

## Short runs at `69ca5b0`

200,000 customers, 2 s of warm-up and 5 s measured. Cells give runs 1 / 2 / 3.

| Case | p99 ms | Server cores | Of these, documents | Steal | Refused + in the warm-up |
|---|---|---|---|---|---|
| `a358601`, per shard | ∞ / 12.4 / 9.5 | 17.0 / 16.8 / 17.1 | 6.8 / 5.7 / 6.2 | 1.80 / 0.36 / 0.03 | 6,124 + 2,870 / 0 / 0 |
| `local-per-shard` | 21.2 / 22.3 / 20.0 | 16.0 / 16.5 / 15.5 | 5.7 / 6.1 / 5.5 | 0.07 / 0.39 / 0.02 | 0 |
| 12 cores | 7.6 / 6.0 / 5.4 | 7.9 / 8.1 / 7.7 | 3.1 / 3.1 / 3.0 | ≤ 0.01 | 0 |
| 8 busy threads | 7.7 / 7.3 / 8.2 | 9.1 / 8.9 / 8.5 | 3.2 / 3.1 / 3.0 | ≤ 0.02 | 0 |
| `local-real`, `debian` | 58 / 79 / 68 | 22.0 / 22.3 / 22.6 | 15.6 / 15.9 / 16.1 | ≤ 0.06 | 0 |
| 300 reads/s | 2.5 / 2.4 / 2.3 | 1.8 / 1.6 / 1.6 | 0.2 | 0.00 | 0 |
| 45,000 | 11.4 / 11.3 / 10.9 | 11.3 / 11.5 / 10.8 | 4.5 / 4.6 / 4.3 | 0.01 | 0 |
| 60,000 | 27 / 25 / 20 | 14.4 / 13.7 / 13.5 | 6.5 / 6.2 / 5.9 | ≤ 0.03 | 0 |
| 90,000 | ∞ / 80 / 172 | 14.4 / 16.0 / 16.1 | 6.6 / 8.0 / 7.9 | ≤ 0.02 | 74,517 / 0 / 0 |
| `local-split` | 16.3 / 13.8 / 12.7 | 12.3 / 12.0 / 11.8 | 5.5 / 5.3 / 5.2 | ≤ 0.02 | 0 |
| `local-wide` | ∞ | 25.2 / 25.1 / 25.5 | 21.4 / 21.4 / 21.5 | ≤ 0.10 | 21,669 + 8,130 / 18,532 + 9,490 / 11,727 + 9,178 |
| `peer`, 30,000 | 8.2 / 4.1 / 5.0 | 4.5 / 3.6 / 3.8 | 2.2 / 1.8 / 1.9 | 0.00 | 0 |

- `local-per-shard` has twice the p99 of `a358601`. The cause is unknown.
- `local-wide` spends over 2 ms of the document hosts on a search that takes 90 µs in a trained index. The layout may still have been in training; `a358601` was not run in the same way.
  One run at `e8e97d9` on 8 CPUs of a busy Zen 5, at 1,000 reads/s, does not settle it: the document hosts used 1.28, 1.08, 0.84 and 0.77 cores at 0, 35, 65 and 90 s after the load, writes included.
- Servers confined to 12 cores were faster and cheaper than on all 32.

## Capture at `eb4bd12`

Copy: 98,964 / 107,247 / 115,632 rows/s. Updates: 28,239 / 29,616 / 31,395, where `pg_recvlogical` received 26,259 / 24,380 / 29,435. Steal time was at most 0.01 cores.
`ReadsBesideLargeChanges` gave no result: a limit of 100 s for both benchmarks ended it in each run.

## Final runs at `90a95db`

No run had a violation. Zen 5, full size; 5 minutes for the new code, alternating with 90 s of `a358601`. No read failed.

| Commit | p50 | p99 | p99.9 | Visibility p99 | Cores | Steal |
|---|--:|--:|--:|--:|--:|--:|
| `90a95db` | 1.34 / 1.34 / 1.31 | 3.3 / 3.4 / 3.5 | 8.6 / 9.2 / 10.2 | 31 / 31 / 54 | 11.4 / 11.3 / 11.1 | 0.13 / 0.14 / 0.19 |
| `a358601` | 4.67 / 4.22 / 3.65 | 11.4 / 10.5 / 7.7 | 48 / 25 / 12 | 41 / 39 / 33 | 16.4 / 16.0 / 14.9 | 0.28 / 0.22 / 0.02 |

The slow second at 30 s is still there (12 ms in the first run, 59 in the third), so the arena's growth was not its only cause. The first 20 s have a p99 of up to 12 ms.

200,000 customers, on the Zen 3 unless marked:

| Case | p50 | p99 | Cores | Steal |
|---|---|---|---|---|
| `local-per-shard` | 6.5 / 9.5 / 3.8 | 67 / 33 / 10.0 | 17.7 / 16.7 / 16.3 | 2.14 / 4.37 / 0.02 |
| The same, `a358601` | 4.6 / 4.7 / 4.1 | 10.8 / 11.1 / 9.3 | 17.6 / 17.8 / 16.8 | 0.27 / 0.34 / 0.02 |
| `local-per-shard`, a second series | 5.5 / 10.2 / 4.9 | 15 / 78 / 18 | 18.0 / 17.0 / 17.8 | 0.98 / 4.43 / 0.34 |
| The same, `a358601`, with refusals in the first warm-up and the third run | 5.2 / 12.8 / 119 | 18 / 90 / ∞ | 17.9 / 17.4 / 15.0 | 0.08 / 3.79 / 10.25 |
| `local`, baseline `83530bf` with its own generator | 49 / 50 / 58 | 141 / 141 / 150 | 22.5 / 22.7 / 22.4 | Not reported |
| `local-split` | 3.8 / 4.4 / 4.1 | 10.1 / 12.3 / 12.9 | 12.7 / 13.4 / 13.3 | ≤ 0.03 |
| 12 cores | 2.0 / 1.8 / 1.6 | 7.2 / 6.4 / 5.4 | 9.0 / 8.7 / 8.6 | 0.00 |
| 8 busy threads | 2.0 / 2.0 / 1.9 | 7.2 / 7.2 / 7.4 | 10.4 / 10.0 / 9.3 | ≤ 0.06 |
| 30,000 reads/s | 2.0 / 1.9 / 1.9 | 5.9 / 5.6 / 5.3 | 10.2 / 9.8 / 9.6 | 0.01 |
| 45,000 | 2.7 / 2.3 / 2.4 | 15.5 / 6.6 / 7.2 | 13.2 / 11.7 / 12.3 | ≤ 0.02 |
| 60,000 | 3.3 / 2.8 / 3.1 | 9.3 / 8.0 / 8.6 | 15.1 / 13.5 / 14.9 | ≤ 0.07 |
| 90,000 | 55 / 6.5 / 15 | 582 / 28 / 74 | 17.7 / 17.8 / 18.8 | ≤ 0.10 |
| `local-wide` | 1.9 / 1.7 / 2.0 | 8.6 / 5.8 / 6.8 | 8.7 / 8.0 / 9.1 | ≤ 0.01 |
| The same, `a358601`, whose index was still in training | 3.3 / 3.4 / 6.0 | Refusals | 16.4 / 17.2 / 20.2 | ≤ 0.06 |
| `local-wide`, Zen 5 | 1.2 / 1.1 / 1.0 | 5.1 / 6.7 / 3.5 | 9.8 / 9.3 / 8.5 | 0.22 / 0.04 / 0.01 |
| `local-real`, `debian`, Zen 5 | 3.1 / 3.1 / 2.2 | 14.5 / 14.3 / 11.3 | 17.7 / 17.4 / 14.9 | 0.27 / 0.32 / 0.02 |
| The same with 4 million customers; the last two runs refused 74,755 and 20,194 reads, warm-up included | 2.3 / 58 / 43 | 9.9 / ∞ / 180 | 15.2 / 15.0 / 15.9 | 0.11 / 8.54 / 7.07 |

`local-split` has four groups of graph shards, so a walk takes three rounds of four messages, and each search is made twice.

### `peer`

On six CPUs of the Zen 5, alternating with PostgreSQL. The p99 of each step of 4 s:

| Vectors, warm-up | PostgreSQL, reads/s | genpin |
|---|--:|---|
| Synthetic, 1 s | 11,266 | 25k: 182, 30k: 12.4, 36k: 18.9 |
| | 12,745 | 25k: 201, 30k: 17.9, 36k: 23.3 |
| | 11,214 | 25k: 229, 30k: 17.4, 36k: 25.6 |
| Synthetic, 3 s | 10,642 | 15k: 3.4, 20k: 9.7, 25k: 11.0, 30k: 14.3, 36k: 23.8 |
| | 10,552 | 15k: 4.2, 20k: 10.8, 25k: 15.2, 30k: 15.5 |
| | 12,432 | 15k: 6.0, 20k: 4.1, 25k: 7.9, 30k: 7.6, 36k: 11.0 |
| `debian`, 1 s | 4,718 | 8k: 8.3, 10k: 7.8, 12k: 6.8, 15k: 6.3, 18k: 8.1 |
| | 3,252 | 8k: 11.8, 10k: 11.3, 12k: 9.3, 15k: 22.5, 18k: 40.4 |
| | 3,691 | 8k: 5.6, 10k: 8.1, 12k: 4.2, 15k: 7.2, 18k: 14.2 |

The first series began above the limit and measured the cold start, so it was repeated from a lower rate. At 30,000 reads/s the servers use 4.2 of the six cores, of which documents 1.7 and the gateway 1.3, and the p50 is 1.9 ms. The tail is not explained.

On the Zen 3, PostgreSQL served 13,455 / 13,892 / 15,313 reads/s. genpin's p99 at 20,000, 25,000, 30,000, 36,000 and 43,000 was 4.4, 5.2, 7.4, 17, 31 / 4.7, 5.4, 6.3, 6.0, 83 / 12, 9.1, 17, 112 and refusals, the last with 0.9 cores
of steal time. `0c1f284`, before the least-slack pacing, ran next with 0.6 cores of steal time: 12.5, 19, 54, 170.

## Earlier runs, removed from the manual

These describe `a358601` and its ancestors, except for the Python table. The sections from "Running the remaining benchmarks" on are mostly from `52ba631` on 8-core Zen 5 machines.

### The peak

4 million customers and 50,000 events/s. The cluster and the generator share one virtual machine with 32 virtual CPUs, 125 GiB and Go 1.26. Latency counts from the scheduled time,
and a failed read as infinite; see [Benchmarks](../docs/benchmarks.md). A run needs 23 GB of memory and 52 GB of disk. Steal time is the CPU time that the host withheld, averaged over the load and the run.

```sh
go build -o bin/ ./cmd/...
bin/genpin-bench run --profile local --duration 5m --details
bin/genpin-bench run --profile local-wide --duration 20s
```

**On a mostly quiet host**, an AMD EPYC Zen 3: commit `c7ce7ca`, whose `local` runs alternate with those of the baseline, `83530bf`. Each runs its own `genpin-bench`, which uses 3.8 to 4.0 more cores.

| Run | p50 ms | p99 ms | p99.9 ms | Visibility p99 ms | Refused reads | Server cores | Steal time, cores | Checked answers |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `local` 1 | 4.9 | 13 | 22 | 41 | 0 | 17.8 | 0.15 | 9,410,333 |
| `local` 2 | 4.8 | 11 | 16 | 41 | 0 | 17.8 | 0.02 | 9,406,827 |
| `local` 3 | 4.5 | 10 | 15 | 40 | 0 | 17.5 | 0.00 | 9,404,895 |
| `local-wide` 1 | 3.3 | 8.0 | 11 | 41 | 0 | 16.9 | 0.05 | 400,361 |
| `local-wide` 2 | 3.1 | 7.7 | 11 | 41 | 0 | 16.0 | 0.04 | 399,870 |
| `local-wide` 3 | 6.3 | 21 | 30 | 103 | 0 | 16.4 | 1.15 | 400,497 |
| Baseline 1 | 193 | ∞ | ∞ | 150 | 588,357 | 22.2 | 0.24 | 8,748,306 |
| Baseline 2 | 121 | ∞ | ∞ | 154 | 137,773 | 22.3 | 0.01 | 9,262,438 |
| Baseline 3 | 128 | ∞ | ∞ | 328 | 146,597 | 22.4 | 0.01 | 9,259,965 |

**On a contended host**, a Zen 5, with the same commit. A read waits for the slowest of many processes, so the tail follows the steal time. Use dedicated cores where latency matters.

| Run | p50 ms | p99 ms | p99.9 ms | Visibility p99 ms | Refused reads | Server cores | Steal time, cores | Checked answers |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `local` 1 | 25 | 211 | ∞ | 108 | 15,226 | 16.5 | 2.16 | 9,392,683 |
| `local` 2 | 11 | 44 | 63 | 62 | 0 | 17.2 | 0.67 | 9,405,180 |
| `local` 3 | 11 | 42 | 65 | 61 | 0 | 17.3 | 0.94 | 9,403,890 |
| `local-wide` 1 | 5.6 | 16 | 23 | 57 | 0 | 17.1 | 1.06 | 400,566 |
| `local-wide` 2 | 4.3 | 13 | 19 | 54 | 0 | 17.5 | 0.65 | 400,089 |
| `local-wide` 3 | 4.3 | 18 | 28 | 61 | 0 | 16.9 | 0.59 | 399,198 |

The refusals of `local` 1 fall within six seconds, during which a compiler also ran on the machine, at idle priority.

### Latency against load

Commit `aad6cd5` and the baseline, `83530bf`, three alternating runs each, with **1 million customers instead of 4 million** and 50,000 events/s. The cluster and the generator
share one otherwise idle virtual machine: 32 virtual CPUs of an AMD EPYC Zen 3 (AVX2, no AVX-512 VNNI), 125 GiB and Go 1.26. Each commit runs its own `genpin-bench`,
so the difference includes changes to the generator. The runs are short, leave out most checkpoints and cleanup, and are better than sustained figures.

```sh
bin/genpin-bench run --profile local --set customer_count=1000000 --reads-per-second 300,3000,10000,20000,30000 --warm-up 3s --duration 8s
bin/genpin-bench run --profile local-wide --set customer_count=1000000 --warm-up 3s --duration 15s
```

Cells give the range of the three runs.

| Reads/s | p50 ms | p99 ms | p99.9 ms | Visibility p99 ms | Server cores | Baseline: p50 ms | p99 ms | Server cores |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 300 | 1.7–1.8 | 3.3–3.6 | 4.5–5.1 | 30–38 | 4.1 | 3.0–3.5 | 5.4–11 | 10.6–11.8 |
| 3,000 | 2.1–2.3 | 5.1–6.0 | 13–16 | 31–39 | 8.4–9.0 | 3.5–4.5 | 8.6–17 | 19.1–20.1 |
| 10,000 | 2.8 | 6.1–6.7 | 9.1–10 | 28–37 | 13.5–13.9 | 12–13 | 33–45 | 21.7–22.2 |
| 20,000 | 3.4–3.8 | 7.2–8.6 | 9.3–12 | 33–42 | 16.1–16.8 | 28–34 | 79–109 | 22.3–22.4 |
| 30,000 | 4.7–4.9 | 11–16 | 31–51 | 31–41 | 17.3–17.5 | 101–168 | Over 1% failed | 21.6–21.9 |
| `local-wide`, 10,000 | 3.2–3.4 | 8.2–9.7 | 30–35 | 33–41 | 15.8–16.6 | 14–19 | 52–91 | 22.2–22.7 |

No run had a wrong answer, and only the baseline had errors. The host withheld 0.4 to 1.9 cores from the baseline's runs, which use more CPU, and 0.03 from the others.
At 300 reads/s the baseline's visibility p99 was lower in two runs, at 22 and 25 ms.

### PostgreSQL

PostgreSQL 18 with pgvector 0.8 answers the same read from one snapshot, with an IVFFlat index (one probe, recall 0.98) and 12 closed-loop `pgbench` connections, for 45 s.
genpin's search is exact, its load is an open loop, and every answer is checked. Both have 5 written events per 3 reads, no replica, the same six cores for the servers and 16 others for the
load. The runs alternate. Each genpin run measures rising rates on one cluster:

```sh
genpin-bench run --profile peer --server-cpus 0-5 --generator-cpus 8-23 --duration 12s --warm-up 3s \
  --reads-per-second 12000,16000,18000,20000,22000,24000,28000,32000,36000
```

CPU time covers all server processes and includes the writes. No answer was wrong.

| Run | PostgreSQL: reads/s; µs a read; p99 | genpin's highest rate with p99 ≤ 10 ms; µs a read | Ratio | Its highest rate with no error; µs a read; p99 | Ratio | Replicated, highest rate with p99 ≤ 10 ms; µs a read |
|---|---|---|--:|---|--:|---|
| 1 | 7,003; 589; 6.3 ms | None | | 32,000; 129; 25 ms | 4.6 | None |
| 2 | 11,832; 464; 3.2 ms | 20,000; 172 | 1.7 | 32,000; 150; 86 ms | 2.7 | 6,000; 557 |
| 3 | 9,908; 535; 3.2 ms | 28,000; 132 | 2.8 | 36,000; 137; 77 ms | 3.6 | 18,000; 222 |

The host withheld 1.4 to 1.5 cores from both systems in run 1, and 0.1 to 1.0 in the others. That moves genpin's p99 more than the rate does: in run 3 it was 12 to 24 ms from 18,000 to 24,000 reads/s,
so the ratio there is 1.6 if every lower rate must pass too. The replicated cluster has 2 replicas, 3 outbox nodes and 3 coordinators on the same six cores, and ran 6,000 to 18,000 reads/s.
The generator decodes and checks every answer, which `pgbench` does not; confined to two cores it saturates near 18,000 reads/s.

### Running the remaining benchmarks

```sh
go test ./test/workloads -run '^$' -bench Filters -count 3 -timeout 1h
```

Each section names its benchmark. They start real processes: one outbox node, coordinator and gateway, one feature shard, two graph shards and two document
shards, without replicas. The data is that of `local` with 100,000 customers, and the usual read returns 200 features, a walk and 20 documents with 21 KB of text.
`Filters`, `Vectors` and `MassRetraction` first compare ten searches with a brute-force search; elsewhere only the completeness of answers is checked.

"Alone" is the median latency of one caller. Reads/s and CPU time are for 64 callers in a closed loop, which share the machine and wait for the gateway's
rounds, so the rate is not the cluster's capacity. "Other reads" are 2,000 usual reads/s in an open loop from a second client.

### Interfaces

`-bench Interfaces -benchtime 2s`. `GENPIN_PYTHON` names an interpreter that has the `genpin` package.

| Interface | Features | Alone, ms | Reads/s | Gateway µs a read |
|---|---|---|---|---|
| Go client | Packed | 0.68–0.87 | 12,000–13,400 | 72–85 |
| Go client | Named | 0.85–1.06 | 8,000–9,300 | 122–140 |
| Unary gRPC | Packed | 1.0–1.2 | 10,700–11,600 | 135–141 |
| Unary gRPC | Named | 1.3–1.4 | 7,200–8,000 | 188–203 |
| HTTP/JSON | Named | 1.6–1.7 | 3,800–4,100 | 478–520 |
| `genpin read`, with its start | Named | 23–24 | | |

One Python process that is pinned to a core and uses every returned value, in three runs on a 32-core machine with a load of 70:

| Callers | Client CPU, µs a read | Reads/s |
|---|---|---|
| 1 | 525–752 | 330–410 |
| 16 threads | 381–434 | 1,400–2,000 |
| 64 asyncio tasks | 243–363 | 1,900–3,200 |

### Searches

Top 20 of 100,000 documents with 128 dimensions in 1,000 topics, without features or a walk.

| Benchmark | Case | Alone, ms | All servers, µs a read |
|---|---|---|---|
| `Filters` | No filter | 0.59–0.75 | 131–176 |
| | 0.1% match | 0.52–0.68 | 89–112 |
| | 1% | 0.54–0.68 | 105–121 |
| | 10% | 0.57–0.86 | 266–322 |
| | 50% | 0.62–0.87 | 226–258 |
| | 1%, as any of 10 values | 0.46–0.68 | 109–144 |
| | 10%, as any of 100 values | 0.64–0.80 | 332–380 |
| | 50%, as any of 500 values | 0.90–1.17 | 496–574 |
| `Vectors` | Topics | 0.53–0.71 | 127–141 |
| | Uniform directions | 0.98–1.28 | 251–283 |
| | Groups of 100 duplicates | 0.51–0.60 | 112–124 |
| | Groups of 100 with cosine 0.9999 | 0.50–0.74 | 114–131 |
| | Groups of 10,000 duplicates | 1.4–1.7 | 1,730–1,970 |
| | Groups of 10,000 with cosine 0.9999 | 1.2–1.8 | 1,430–1,600 |
| `Vectors` with `GODEBUG=cpu.avx512f=off` | Topics, AVX2 | 0.88–0.95 | 167–173 |
| | Uniform directions, AVX2 | 0.78–0.99 | 426–568 |
| `MassRetraction` | 50% retracted | 0.50–0.66 | 148–168 |
| | 90% | 0.45–0.62 | 131–165 |
| | 99% | 0.44–0.69 | 94–114 |

Thousands of nearly equal vectors are the worst case, at 10 to 15 times the usual cost, because each is scored exactly.

### Large operations and other reads

Each operation is repeated without a pause.

| Benchmark | Operation | Its median, ms | p99 of other reads, ms |
|---|---|---|---|
| `LargeAccount` | The usual read, as a control | 0.7–1.1 | 2.4–3.6 |
| | First 1,000 of 50,000 devices | 3.5–3.9 | 5.2–6.4 |
| | All of them, in pages of 1,000 | 180–225 | 5.5–6.1 |
| | All of them, in pages of 10,000 | 160–166 | 11–15 |
| | A search filtered by all their models | 114–133 | 7.7–11 |
| `LargeTransaction` with `-benchtime 8x` | 1,000 feature rows, until visible | 15 | 3.4–5.8 |
| | 100,000 feature rows | 496–512 | 30–31 |
| | 100,000 nodes | 504–512 | 11–14 |
| | 10,000 documents | 223–234 | 12–25 |
| `Burst`, at `10ed2e8` | 1,000 reads at once, until the last answer | 57–68 | 29–30 |
| | 10,000 reads at once | 463–557 | 44–100 |

A burst waits at the gateway, where other clients' reads pass it: their median is 21 to 29 ms during 10,000 reads. A burst that arrives faster than the cluster's capacity
for more than a quarter to half a second counts as overload, and its further reads are refused.

### Keys

| Benchmark | Case | Reads/s | All servers, µs a read |
|---|---|---|---|
| `HotKeys` | All reads and 20,000 writes/s on 10 customers | 10,300–13,200 | 238–319 |
| | The same, on 10 others every 100 ms | 9,600–13,100 | 234–325 |
| `IDPatterns` (walks only) | Random ids | 31,100–35,200 | 46–53 |
| | Sequential | 29,300–32,400 | 49–55 |
| | Multiples of 65,536 | 28,600–31,100 | 51–57 |
| | A common prefix of 240 bytes | 26,600–27,200 | 62–66 |

### Ten times the usual sizes

`-bench Sizes`.

| Size | Alone, ms | Reads/s | All servers, µs a read |
|---|---|---|---|
| The usual read | 0.67–1.12 | 10,900–14,600 | 187–252 |
| k = 200 | 1.6–2.1 | 2,900–3,600 | 1,009–1,147 |
| 1 to 20 KB of text | 1.0–1.3 | 4,600–5,000 | 532–587 |
| 2,000 features | 0.81–0.89 | 10,800–12,300 | 234–270 |
| 1,280 dimensions | 0.70–0.94 | 9,600–11,300 | 322–406 |
| 1 million documents | 0.94–1.6 | 5,700–7,700 | 399–570 |

## `local-wide` just after its load

One run of each commit on a busy Zen 5 with AVX2 only: 50,000 customers, and three consecutive steps of 7 s at 1,500 reads/s. The document hosts used 8.6, 3.4 and 2.2 cores at dc97962, and 13.4, 2.6 and 2.6 at a358601.
So both are several times as expensive for the first seconds after a load, which is where the short runs above measured. That makes a regression of the steady state unlikely, but the full-size run is still to be done.

## `6b54ae8` against `1f8b8a7`

Three alternating runs on 32 virtual CPUs of an AMD EPYC; no violation. The machine's host withheld up to 7 cores, mostly from the
release, so only its third run at 30,000 reads/s is a fair comparison of latency, and its runs at higher rates are invalid.

| `local` | `1f8b8a7` | `6b54ae8` |
|---|---|---|
| 4M customers, 30,000 reads/s, 15 s: server cores | 11.7, 11.9, 11.3 | 9.4, 9.1, 9.8 |
| p99, ms | 22.0, 8.6, 6.2 | 9.0, 6.3, 8.4 |
| Steal, cores | 7.1, 1.0, 0.0 | 0.1, 0.1, 0.3 |
| 200,000 customers, 60,000 reads/s, 6 s: p99, ms | 52, 37, 51 | 9.5, 7.4, 9.3 |
| 90,000 reads/s: errors; p99, ms | 78,831, 40,119, 48,354 | None; 1,196, 126, 248 |

The read costs a fifth less. Its p99 at the peak is no better, and may be about 2 ms worse; that was not examined.
