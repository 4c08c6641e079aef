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

## At commits `ffc2150f` and `8878be6e`

The machine's host withheld 43 and 61 CPU seconds during the first two of these runs, and 1 during the third. No run had an error or a violation.

| Run | Result |
|---|---|
| `sites`, 30,000 reads/s, `max_staleness` of 500 ms | The bound held. Local p99 **7.4, 8.2 and 7.7 ms**, default 39.4, 38.4 and 49.2 ms, visibility 340 ms, 1.03 copies of the log, 14.6 cores |
| `membership` on `sites`, 10,000 reads/s | 0.01 unavailable seconds |
| `site-loss` at its full 60,000 reads/s | **Invalid**: the generator was 5.6 ms late. **3.78 unavailable seconds** (target 2), slowest append 1.20 s |

In that `site-loss` run, the p99 of each second was:

| Phase | p99, ms |
|---|---|
| Before the fault, just after the rate doubled | 376 to 565 |
| The second of the loss; the next 14 | 868; 104 to 123 |
| The restart of a second site's member, which leaves no majority | 663 to 1,949, for 4 s. Publication paused for 1.76 s |
| The rebuild, which took 24.8 s | 247 to 983, for 19 s |

So the loss itself is cheap, and the restart and the rebuild cause the miss. **The other sites did not keep their latency during the rebuild:** their local p99 was 446 ms.
The cause was not isolated. The new site's nodes share the other sites' processors here, on a machine that the doubled rate had already saturated. Two things in the product may add to it:
the outbox's copy of its log is not paced, and new gateways take their site's clients before its hosts have the shards, so they read from the other sites with cold caches.
Pacing was not compared with its absence at one rate, so its gain is unmeasured.

## At commit `e478e9ab`

The machine's host withheld under 0.1 cores. Neither run had a violation.

| Run | Result |
|---|---|
| `site-partitions`, 30,000 reads/s | Valid, and no error outside the isolated or slowed site. At most 0.21 unavailable seconds. The slowest append took 1.10 to 1.38 s when a link was cut or the leaders' site isolated, and 1.76 s with the slow site |
| `site-loss`, 60,000 reads/s | **Invalid** (40 ms late), **2,912 `OVERLOADED`**, all during the rebuild, and 2.42 unavailable seconds |

## At commit `74ae199f`

The machine's host withheld 1 to 3 cores. This commit [adds a rebuilt site's gateways last](site-rebuild.md#the-gateways-come-last), and does not yet [avoid split votes](sites.md#distance-and-faults).

| Run | Result |
|---|---|
| `sites`, 30,000 reads/s, 10 s | Valid. Local p99 **9.3, 9.5 and 8.7 ms**, default 39.4, 39.4 and 49.7 ms, visibility 348 ms, 1.03 copies, 16.7 cores |
| `site-loss`, 60,000 reads/s, with CPU profiles of three processes | **Invalid** (9.7 ms late). No error, 1.52 unavailable seconds, most of them at the restart of the outbox's leader. Slowest append 1.88 s, rebuild 16.2 s |

Confirmations stay [without a relay](site-relays.md#confirmations-do-not). At the peak all traffic into a site, confirmations included, is 1.03 times the log, so a relay could save at most 3%.
Default reads have 0.3 to 0.6 ms left of their target, and a relay would add two hops.

## At commit `59416ae7`

No run had a violation.

| Run | Cores withheld | Result |
|---|--:|---|
| `sites`, 30,000 reads/s for 10 s, `max_staleness` of 500 ms | 1.6 | Local p99 5.95, **6.27** and 5.89 ms, default 37.4, 37.9 and 47.6 ms, visibility 336 ms, 1.03 copies, 14.5 cores |
| The same again | 5.1 | One second had a p99 of 256 ms. Local p99 **172 to 219 ms**, default **223 to 250 ms**, visibility 348 ms, 1.05 copies |
| The same again | 1.3 | Local p99 **6.34, 6.21 and 6.85 ms**, default 37.4, 37.4 and 48.1 ms, visibility 336 ms, 1.03 copies |
| `membership`, 30,000 reads/s | 3.7 | Valid. No error, 0.04 unavailable seconds, slowest append 1.18 s |
| `site-loss`, 60,000 reads/s | 3.7 | **Invalid** (81 ms late). **337,540 `OVERLOADED` and 9.0 unavailable seconds**, [while the new document host had one of its two shards](site-rebuild.md#a-host-with-some-of-its-shards-splits-every-search-open). No error before that. Slowest append 1.81 s, rebuild 30.4 s |
