# Performance on one machine

These figures were measured on commit `8aafbad` or earlier. "The previous release" is `a358601`.

**One 32-core machine serves 30,000 reads/s beside 50,000 events/s at a p99 of 3.3 to 3.5 ms, on 11 cores.** The previous release takes 8 to 11 ms, on 15 to 16.
Every answer of the `genpin-bench` runs was checked, and none was wrong. A range covers three runs, the worst included.

| Measure | Processor | Target | Measured | Result |
|---|---|---|---|---|
| `local`: p50; p99 | Zen 5 | 1.5; 4 ms | 1.3; 3.3–3.5 ms | Met |
| `local`: p99.9 | Zen 5 | 10 ms | 8.6–10.2 ms | **Missed** in one run |
| `local`: errors, warm-up included | Zen 5 | None | None | Met |
| `local`: server cores; visibility p99 | Zen 5 | 8; 30 ms | 11.1–11.4; 31–54 ms | **Missed** |
| Servers on 12 cores † | Zen 3 | No error, p99 ≤ 15 ms | No error, 5.4–7.2 ms | Met |
| Beside 8 busy threads † | Zen 3 | The same | No error, 7.2–7.4 ms | Met |
| 300 reads/s † | Zen 3 | 2 cores | 1.6–2.0 | Met |
| Highest rate with p99 ≤ 10 ms † | Zen 3 | 90,000 reads/s | [60,000](#latency-against-load) | **Missed** |
| `local-split` † | Zen 3 | p99 ≤ 7 ms, 12 cores | 10–13 ms, 12.7–13.4 cores | **Missed** |
| `local-per-shard` † | Zen 3 | No worse than the previous release | p99 10.0 against 9.3 ms on a quiet host, and 78 against 90 with 4 cores of steal time. Four more pairs had unequal steal time | About equal |
| `local-wide` † | Zen 5 | p99 ≤ 5 ms | 3.5–6.7 ms, 8.5–9.8 cores; 5.8–8.6 ms on the Zen 3 | **Missed** in two runs |
| `local-real` with [`debian`](results-search.md#real-vectors) † | Zen 5 | No error, p99 ≤ 8 ms, 14 cores | No error, 11–15 ms, 15–18 cores. At full size for 20 s: 9.9 ms on 15.2 cores, and refusals in two runs with 7 to 9 cores of steal time. [More with AVX2](results-search.md#in-a-cluster) | **Missed** |
| [`peer` against PostgreSQL](results-workloads.md#postgresql), synthetic vectors | Both | 3× its reads/s at p99 ≤ 10 ms, and 2× in each run | 1.4–2.6× | **Missed** |
| The same with `debian` | Zen 5 | 3× | 3.7–4.1× | Met |
| [Python client](results-workloads.md#interfaces) | Zen 5 | 0.3 ms of CPU a read, 3,000 reads/s; a lone read in 1 ms | See there | Met by asyncio, **missed** by threads; the lone read **missed** in one run |
| [Gateway CPU](results-workloads.md#interfaces), relative to the Go client | Zen 5 | Python 1.3×; HTTP 2× | See there | Met by asyncio and HTTP, **missed** by threads |

† A short run, smaller than the target's definition; see [Method](#method).

[Search](results-search.md), [many machines](results-many-machines.md), [other workloads](results-workloads.md), [capture](../docs/capture.md) and [faults](results-faults.md) have their own pages,
and [the journal](release-comparison.md) has each run.

## Method

The cluster and the generator share an otherwise idle virtual machine with 32 virtual CPUs of an AMD EPYC Zen 5 (AVX-512 VNNI) or Zen 3 (AVX2). Latency counts from the scheduled time, and a failed read
as infinite; see [Benchmarks](../docs/benchmarks.md). Steal time, the CPU time that the host withheld, was at most 0.35 cores except where stated.

```sh
go build -o bin/ ./cmd/...
bin/genpin-bench run --profile local --duration 5m --details
bin/genpin-bench run --profile PROFILE --set customer_count=200000 --warm-up 4s --duration 10s   # the rows with †
```

`local` has its full 4 million customers, and needs about 50 GB of disk. The short runs have 200,000 customers, last 5 to 15 s, and end before any checkpoint or cleanup of history.

## Against the previous release

`local` on the Zen 5, in alternating runs with the same generator, which takes 2.2 to 2.5 more cores. The previous release has one process for each shard replica, and ran for 90 s.

| Release | p50 ms | p99 ms | p99.9 ms | Visibility p99 ms | Server cores | Steal time, cores |
|---|--:|--:|--:|--:|--:|--:|
| Previous | 3.7–4.7 | 7.7–11.4 | 12–48 | 33–41 | 14.9–16.4 | 0.02–0.28 |
| This one | See above | | | | | 0.13–0.19 |

The servers' cores divide into gateways 4.1, documents 3.2, graph 1.1, features 1.1, outbox 1.1 and coordinators 0.7. Much of that buys latency: with fewer cores, messages are larger and rarer,
and on 12 cores of the Zen 3 the servers use 8.6 to 9.0. One second, about 40 s after the load, has a p99 of up to 59 ms.

## Latency against load

Short runs of `local` on the Zen 3, beside 50,000 events/s. None had an error.

| Reads/s | p50 ms | p99 ms | Server cores |
|---|--:|--:|--:|
| 300 | 0.9–1.2 | 2.0–2.5 | 1.6–2.0 |
| 30,000 | 1.9–2.0 | 5.3–5.9 | 9.6–10.2 |
| 45,000 | 2.3–2.7 | 6.6–15.5 | 11.7–13.2 |
| 60,000 | 2.8–3.3 | 8.0–9.3 | 13.5–15.1 |
| 90,000 | 6.5–55 | 28–580 | 17.7–18.8 |

At 90,000 reads/s the loops of both gateways are near saturation, and the generator itself is 9 to 25 ms late at p99.
