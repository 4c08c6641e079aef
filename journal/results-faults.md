# Fault schedules at full rate

These figures were measured on commit `8aafbad` or earlier. "The previous release" is `a358601`. [The manual](../docs/fault-schedules.md) describes the schedules.

A schedule's verdict never depends on speed. It reports times as [figures](../docs/fault-schedules.md), to be compared with these targets at `local`'s full rate:

| Schedule | Target |
|---|---|
| `single-faults` | p99.9 ≤ 20 ms over the 10 s around each fault. Default reads may wait 300 ms for a coordinator failover; leased and `max_staleness` reads do not |
| `partial-failures` | A gateway that cannot serve is avoided, and fails `/healthz`, within 1 s. Publication and appends resume within 2 s |
| `misbehaving-clients` | The other reads' p99 ≤ 2 × the baseline's |
| `overload` | Goodput ≥ 90% of the capacity; refusals within 50 ms |
| `backfill` | Read p99 ≤ 2 × normal; visibility p99 ≤ 250 ms; at least 70% of the spare apply rate; unthrottled ≤ 30 s |
| `long-leases` | Flat memory, whatever the number of leases |
| `replica-restart` | Publication pauses ≤ 250 ms |
| `outbox-failover` | Appends resume within 1 s |

## Results

Three runs of each schedule at `local`'s rates, with 200,000 customers. Servers and generator shared one AMD EPYC virtual machine with 32 CPUs. No run had a wrong answer.
Only run 1 of `single-faults` had errors that its schedule does not allow. Times are in ms.

```sh
run_schedule() { bin/genpin-bench run --profile local --set customer_count=200000 --warm-up 4s --json --details --faults "$@"; }
run_schedule single-faults --duration 4m
run_schedule partial-failures --duration 60s
run_schedule misbehaving-clients --duration 60s
run_schedule overload --duration 12s --reads-per-second 12000 --events-per-second 5000 --server-cpus 28-31 --generator-cpus 0-27
```

| `single-faults` | Run 1 | Run 2 | Run 3 | Target |
|---|--:|--:|--:|---|
| Steal time, cores | 1.13 | 0.01 | 0.01 | |
| Failed reads, all `OVERLOADED` | **2,196** | 0 | 0 | 0: **missed** in run 1, 2,195 of them with the coordinator leader cut off; cause unknown |
| p99.9 without a fault | 8.4 | 8.7 | 7.9 | |
| Highest p99.9 around a kill of any process, or a pause of any but the coordinator leader | 12 | 14 | 12 | 20 |
| Highest p99.9 with any but the coordinator leader cut off | **27** | 13 | 12 | 20: **missed** in run 1, for 3 of 7 processes |
| Coordinator leader killed / paused / cut off: slowest default read | 44 / 177 / **724** | 25 / 190 / 166 | 32 / 177 / 181 | 300: **missed** in run 1 |
| The same: slowest leased or `max_staleness` read | 15 / 31 / **528** | 13 / 32 / 42 | 11 / 36 / 34 | No wait: **missed** in run 1 |
| p99.9 while a cold gateway gets its share of the load | **24** | 16 | 16 | 20: **missed** in run 1 |
| p99.9 while it gets all of the load | 209 | 94 | 99 | |

| `partial-failures` | Run 1 | Run 2 | Run 3 | Target |
|---|--:|--:|--:|---|
| Steal time, cores | 4.74 | 0.01 | 0.01 | |
| Failed reads | 0 | 0 | 0 | 0 |
| Gateway cut off or on a slow link: highest p99.9 | 18 | 11 | 8.4 | Avoided within 1,000 |
| Gateway cut off: longest time until `/healthz` fails | 784 | 796 | 786 | 1,000 |
| Silent connections: p99.9 | 934 | 860 | 991 | |
| Coordinator leader cut from a shard: publication pause | 877 | 910 | 843 | 2,000 |
| Outbox leader's disk 95% full: publication pause | 81 | 25 | 49 | 2,000 |

| `misbehaving-clients`: the other reads' p99 | Run 1 | Run 2 | Run 3 | Target: 2 × the baseline |
|---|--:|--:|--:|---|
| Steal time, cores | 0.25 | 0.01 | 0.04 | |
| Baseline | 17 | 6.0 | 5.5 | Run 1's is an outlier, so that run is judged against 7.5 |
| `large-pages` | **16** | **14** | **13** | **Missed** in every run |
| `large-children` | **44** | **13** | 9.5 | **Missed** in two runs |
| `deleted-edges` | 14 | **13** | 7.1 | **Missed** in one run |
| `stalled-http` | **16** | 11 | 11 | **Missed** in one run, and at the limit in run 3 |
| Highest of `large-k`, `old-lease`, `oversized-appends`, `repeated-filter` and `stalled-stream` | 9.2 | 11 | 9.0 | Met |
| `waiting-reads`: slowest graph read | 7.5 | 4.2 | 6.6 | Met: none failed |

No gateway's resident memory exceeded 1.8 GB.

In `overload` the servers had 4 CPUs, a capacity of 28,200 to 31,400 reads/s and no steal time. The ranges cover both halves of each of the three runs.

| Clients | Goodput, % of capacity (target 90) | Refusal p50 | Refusal p99 (target 50) | Answer p99 |
|--:|---|--:|---|--:|
| 2 | 94–109 | 7.9–10 | 53–72: **missed** | 150–193 |
| 64 | 78–91: **missed** in 5 of 6 halves | 1.0–1.9 | 46–59: **missed** in 4 of 6 halves | 227–369 |
| 2,000 | 47–58 in the first half, 69–87 in the second: **missed** | 0.2–15 | 244–2,589, then 88–103: **missed** | 479–2,720 |

The other schedules, except `shard-damage`, ran once with `--warm-up 2s --duration 10s`, and `long-leases` with 6 s leases. None had a wrong answer or an error that it does not allow.
These short runs do not measure the targets for visibility, apply rate, memory or a replica's publication pause.

| Schedule | Steal time, cores | Errors | Times |
|---|--:|---|---|
| `backfill` | 4.8 | None | Read p99 12, against 9.3 |
| `long-leases` | 1.6 | None | Read p99 8.7 |
| `replica-restart` | 1.8 | None | Read p99 9.6, against 7.7; p99.9 14 |
| `coordinator-failover` | 3.5 | None | Read p99.9 174; publication paused for 265 |
| `outbox-failover` | 5.7 | None | Read p99.9 67; publication paused for 498; the slowest append took 706 |
| `slow-store`, `shard-outage`, `old-disk`, `empty-disk`, `restart-all`, `random` | 1.0–8.8 | 42,000–150,000 each, all allowed | |
