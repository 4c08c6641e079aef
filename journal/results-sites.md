# Three sites: the runs

One idle 32-core Zen 3 runs all 21 nodes and the generator. Each figure is from **one** run, unless two are given. [The emulation](site-benchmark.md) has its own limits.

## At commit `38b845b`

`sites`, 15 s for each rate, valid, with no error and no violation. The three values are those of the sites, whose nearest neighbours are 30, 30 and 40 ms away.

| Reads/s | Local p99, ms (target 6) | Default p99, ms (40, 40, 50) | Visibility p99, ms (400) | Received, MB/s | Server cores |
|--:|---|---|--:|---|--:|
| 10,000 | **6.08, 6.08, 6.08** | 37.4, 38.4, 47.6 | 332 | 11.1, 7.5, 11.1 | 11.2 |
| 30,000 | 5.76, 5.82, **6.08** | 36.9, 37.4, 48.1 | 332 | 11.1, 7.6, 11.3 | 17.6 |

`site-loss` at half the profile's rate, with a rebuild at the old addresses and without pacing: no error, 0.31 unavailable seconds, and a slowest append of 1.69 s. The p99 of each second was
102 ms while the site was lost, and 180 to 335 ms during the five seconds of the rebuild.

`site-partitions` at 1,500 reads/s on a busy machine: no error outside the isolated or slowed site. The worst scenario was the slow site, with 0.67 unavailable seconds and an append of 1.90 s.

| Hosts, gateways (`BenchmarkIdleSites`) | Idle cores (target 2) | Outbox | Coordinators | Gateways | Hosts |
|---|--:|--:|--:|--:|--:|
| 48, 6 | 0.54 | 0.15 | 0.16 | 0.10 | 0.13 |
| 96, 12 | 0.89 | 0.18 | 0.23 | 0.22 | 0.25 |
| 192, 24 | 1.76 | 0.23 | 0.36 | 0.53 | 0.64 |
