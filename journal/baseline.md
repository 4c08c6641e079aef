# Baseline

The baseline is commit `83530bf`, the first on main that passed `smoke` end to end. Nothing in it was tuned.

**Conditions.** One 32-core AMD EPYC virtual machine with 125 GiB, shared with other builds and tests: its load average was 19
to 110 during these runs, and pinned cores were not exclusive. Each row is one run of 6 to 10 s after 1 to 4 s of warm-up, so
leases were younger than 30 s and history had not reached its steady size. Latency is mostly contention. Use these rows as an
upper bound, and time the tag again, alternately with a candidate, before claiming a gain.

Every run had **0 violations, 0 errors and 0 unchecked answers**, with 1,100 searches per row checked by brute force (100 in the control).

| Profile | Reads/s | Events/s | p50 ms | p99 ms | p99.9 ms | Visibility p99 ms | Server cores | CPU µs/read | Peak RSS GB | Generator lag p99 ms |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `smoke`, all cores | 496 | 799 | 2.0 | 6.8 | 23 | 27 | 6.8 | 13,692 | 2.6 | 0.5 |
| `smoke --control` | 493 | 779 | 2.6 | 13.8 | 58 | 36 | 6.1 | 12,258 | 2.6 | 1.1 |
| `local` | 5,018 | 50,033 | 3.8 | 12.0 | 17 | 143 | 19.4 | 3,869 | 19.7 | 2.0 |
| `local` | 15,031 | 50,255 | 8.7 | 26.4 | 38 | 45 | 19.4 | 1,292 | 20.2 | 3.4 |
| `local` | 30,015 | 49,979 | 21.8 | 153.6 | 207 | 75 | 19.3 | 642 | 20.8 | 7.1 |
| `peer`, 6 server cores, first run | 5,002 | 8,875 | 3.1 | 13.3 | 59 | 14 | 4.0 | 791 | 2.4 | 2.1 |
| | 9,997 | 17,412 | 5.5 | 38.4 | 86 | 30 | 3.8 | 383 | 2.4 | 4.9 |
| | 15,044 | 26,250 | 9.9 | 63.0 | 96 | 47 | 4.7 | 309 | 2.5 | 2.6 |
| | 19,950 | 34,424 | 32.8 | 101.4 | 128 | 64 | 5.2 | 259 | 2.6 | 3.7 |
| `peer`, second run | 2,501 | 4,283 | 2.5 | 10.4 | 14 | 13 | 3.4 | 1,350 | 2.4 | 3.2 |
| | 5,074 | 8,333 | 3.7 | 12.4 | 19 | 17 | 3.9 | 773 | 2.4 | 1.5 |
| | 9,994 | 16,766 | 10.1 | 38.4 | 48 | 38 | 3.8 | 384 | 2.5 | 4.2 |
| | 15,025 | 23,817 | 13.3 | 72.7 | 99 | 46 | 4.5 | 297 | 2.5 | 6.1 |
| `peer`, replicated | 2,493 | 4,217 | 3.0 | 16.9 | 67 | 20 | 4.2 | 1,676 | 5.1 | 2.7 |
| | 4,962 | 8,883 | 4.3 | 11.5 | 15 | 27 | 4.6 | 929 | 5.2 | 0.3 |
| | 9,904 | 17,466 | 21.8 | 92.2 | 113 | 68 | 4.2 | 425 | 5.2 | 6.0 |

```sh
genpin-bench run --profile smoke --duration 10s [--control]
genpin-bench run --profile local --duration 10s --warm-up 4s --reads-per-second 5000,15000,30000
genpin-bench run --profile peer --duration 8s --warm-up 2s --server-cpus 0-5 --generator-cpus 6-9 --reads-per-second 5000,10000,15000,20000
```

The second and the replicated `peer` runs used 6 s after 1 s, on other cores. Replicated means 2 replicas, 3 outbox nodes and 3 coordinators.

## What it shows

- `local` holds its full rate without errors, but with a p99 of 154 ms. Its initial load took 40 s and about 30 GB of disk.
- No `peer` rate reached p99 ≤ 10 ms, so under these conditions the baseline has no `peer` result. PostgreSQL with IVFFlat does 11,167 reads/s
  at 513 µs and a p99 of 2.9 ms, with approximate search.
- Server CPU barely depends on the read rate: 19.4 cores at both 5,000 and 15,000 reads/s, and 6.8 cores for `smoke`. The likely
  cause is a cost per wake-up and per generation, with batches growing as the machine fills; the machine's other load also capped the total.
  Only the document store grew:

  | Cores in `local` | Gateway | Document | Graph | Feature | Outbox | Coordinator |
  |---|--:|--:|--:|--:|--:|--:|
  | 5,000 reads/s | 4.1 | 3.7 | 6.5 | 1.3 | 2.6 | 1.2 |
  | 30,000 reads/s | 3.8 | 6.4 | 4.8 | 1.2 | 2.2 | 0.8 |

- The control gave **8 mixed answers** in about 5,900 reads at only 800 events/s, with no fault injected. The gateway gave none.

## Timed again on an idle machine

Three runs of each row on an otherwise idle 32-core Zen 3 virtual machine (AVX2 only), alternating with main, at 50,000 events/s. The commands and main's figures are in
docs/performance.md. No run had a violation or an unchecked answer. Every error is `OVERLOADED`, and ∞ means that over 1% of reads were refused.

| Profile | Customers | Reads/s | Seconds | p50 ms | p99 ms | Errors | Visibility p99 ms | Server cores |
|---|---|--:|--:|---|---|---|---|---|
| `local` | 4M | 30,000 | 30 | 168, 86, 89 | ∞, ∞, 315 | 58,344; 18,005; 3,002 | 143, 103, 102 | 21.4, 22.3, 22.3 |
| `local` | 1M | 300 | 6 | 3.0, 3.0, 3.1 | 6.0, 6.3, 5.7 | 0 | 24, 22, 22 | 11.0, 10.6, 10.6 |
| | | 3,000 | 6 | 3.6, 3.2, 3.3 | 9.9, 7.8, 8.3 | 0 | 38, 26, 28 | 20.1, 19.9, 20.1 |
| | | 10,000 | 6 | 13, 9.0, 8.5 | 37, 25, 22 | 0 | 58, 39, 37 | 21.4, 22.7, 22.6 |
| | | 20,000 | 6 | 44, 20, 21 | 227, 58, 55 | 0 | 97, 56, 51 | 21.2, 22.9, 22.8 |
| | | 30,000 | 6 | 244, 53, 59 | ∞, 160, 203 | 20,256; 0; 0 | 211, 74, 96 | 19.7, 22.5, 22.4 |
| `local-wide` | 1M | 10,000 | 15 | 20, 11, 12 | 137, 39, 41 | 0 | 107, 52, 48 | 21.2, 22.9, 23.0 |

- The first figures above were not an upper bound: on this machine the baseline does not hold `local` without errors.
- In each first run the virtual CPUs waited 134 to 196 s in all for the host, against 4 to 12 s in the others.
- At 30,000 reads/s with 1M customers, main's document replicas use more CPU than the baseline's (10.3 to 10.6 cores against 9.0 to 9.1), although its total is lower. The cause was not examined.
- Main's 5-minute runs and the baseline's 30 s runs differ in length, so they show no gain or loss.
