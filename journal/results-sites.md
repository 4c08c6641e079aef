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
| `site-loss`, 60,000 reads/s | 3.7 | **Invalid** (81 ms late). **337,540 `OVERLOADED` and 9.0 unavailable seconds**, [while the new document host had one of its two shards](site-rebuild.md#a-host-with-some-of-its-shards-splits-every-search). No error before that. Slowest append 1.81 s, rebuild 30.4 s |

## At commit `6a935cd7`

`genpin-bench run --profile sites --faults site-loss --fault-free-rates 1 --reads-per-second 30000,30000 --duration 15s --warm-up 6s --details`, three times each and alternately, on a 32-core machine with nothing else.
That duration halves the schedule's waits. No run had an error or a violation. The first run of `d64f3d93` lost 1 core to the machine's host in its first step and 3.3 in its second, which is **invalid**; the others lost at most 0.12.

| | Target | `d64f3d93` | `6a935cd7` |
|---|---|---|---|
| `sites`, 30,000 reads/s: local p99 at the worst site, ms | 6 | **7.5**, 4.7, 4.4 | 4.7, 4.2, 4.2 |
| Default p99 by site in the worst run, ms | 40, 40, 50 | 38.4, 38.4, 49.7 | 36.4, 36.4, 46.6 |
| Visibility p99, ms | 400 | 336, 373, 328 | 332, 328, 328 |
| Copies of the log; server cores | 1.3 | 1.03 to 1.06; 12.6 to 14.4 | 1.03; 12.2 to 13.7 |
| `site-loss`, 60,000 reads/s: unavailable seconds | 2 | 1.45, 0.73, 0.47 | 0.33, 0.38, 0.60 |
| Slowest append, s | 2 | 1.25, 1.74, 1.69 | 1.34, 0.98, 1.48 |
| Read p99 of the second of the loss, ms | | 868, 737, 713 | 393, 397, 496 |
| The other sites' local p99 during the rebuild, ms | | 307, 229, 211 | 23, 17, 18 |
| Rebuild, s | | 32.7, 17.2, 16.6 | 17.2, 16.6, 17.2 |

The loss itself now costs 0.08 to 0.12 unavailable seconds, and the restart of a second member 0.22 to 0.43. The overload of K1010 did not occur on either commit, because this machine has the capacity; the fix
probably shows in the latency during the rebuild. The commits also differ by other work on the read path.

## On real machines

**The question.** Do three sites, with 10 million customers, 60,000 reads/s and 180,000 events/s, survive a real power loss of the leaders' site with at most 2 unavailable seconds?

[`deploy/benchmark/sites.yaml`](../deploy/benchmark/sites.yaml) has five virtual machines of 8 cores at each site. The disks set that number: the power loss acts on 8 GiB of each machine, of which the outbox needs one and the
features four. The graph's directory is on another disk, so its host was killed but kept its unsynced writes. TCP's buffers were raised to 32 MiB. The traffic passes through a tunnel in user space, and processors differ by up
to a factor of 2. The site was cut off first, so that no connection was reset, and restarted 50 s later. Its clients survived.

### The first run, at `7aec758c`

One run of 3 minutes, with one worker at each site. It is **invalid**: the generator was 12.8 ms late, and a worker lost up to 4.6 of its cores to its host. No read or append failed, all 12.7 million answers were right, and 100,098 written items
were read back. The initial load took 103 s.

| Phase | Lasted | The least that it could | Unavailable seconds | Read p99 of a second, ms | Slowest append |
|---|---|---|--:|---|--:|
| Three sites | | A default read needs 30 or 40 ms | 0 | Median 72, at most 219 | 0.41 s |
| The loss | 3.1 s, until the backlog was saved | [0.75 s](site-failover.md#the-phases) | 0.88 | Up to 1,475 | **3.14 s** |
| Two sites | 47 s | A default read needs 66 ms, and 96 from the lost site | 0.18 | Median 147, at most 475 | 0.63 s |
| The return | 42 s | 15 s to load the graph from its disk. The missing 1.7 GB of log and the new events take 26 s over a link of 100 MB/s | **4.3** | Median 614, at most 1,491 | 1.0 s |

So the loss met its 2 seconds, and the run as a whole, with 5.35, did not. The times of the elections, from the first silent link:

| Group | Elected after | Handed over after | Why it was last |
|---|--:|--:|---|
| Sequencer | 0.56 s | | |
| Coordinators | 0.61 s | 1.28 s | The farther site won, and then followed the sequencer |
| Partition | 0.95 s | 1.63 s | The same, after a refused pre-vote. Its handover waited for the backlog |

The servers' machines were never the limit. These are means over each group of machines, in cores of 8, from samples of each second:

| Machines | Phase | User | Kernel, mostly the tunnel | Withheld | Waiting for the disk | Idle | MB/s sent |
|---|---|--:|--:|--:|--:|--:|--:|
| The leaders' outbox node and coordinator | Three sites | 1.2 | 1.9 | 0.4 | 0.2 | 4.2 | 125 |
| The same at the new site | Two sites | 0.9 | 1.5 | 0.9 | 0.2 | 4.2 | 85 |
| | The return | 1.3 | 2.3 | 1.1 | 0.2 | 2.9 | 184 |
| That site's three gateway machines | Three sites | 1.3 | 1.5 | 0.8 | 0.1 | 4.0 | 32 |
| | Two sites, with two thirds of the reads | 2.1 | 1.6 | 1.1 | 0.0 | 3.0 | 68 |
| The returning site's gateway machines | The return | 1.0 | 1.0 | 0.5 | 0.0 | 5.3 | 30 |
| Its worker | The return | 1.3 | 1.0 | **4.6** | 0.0 | 1.0 | 27 |

The reads of the return were slow because [their clients came back too early](site-failover.md#the-sites-return). The worker's host may have added to that. All servers together used 20.7 cores.

### The second run, at `b0494296`

The same, with [the changes that the first one led to](site-failover.md), two workers at each site, and slower processors: the servers used 29.8 cores. It is valid, and all 12.7 million answers were right.
It had **1.38 unavailable seconds, which meets the target.** It **missed** the targets of no error and of 2 s for an append.

| Phase | Unavailable seconds, and in the first run | Read p99 of the median and the worst second, ms | Slowest append | Errors |
|---|--:|--:|--:|--:|
| Three sites | 0; 0 | 65; 154 | 0.32 s | 0 |
| The loss, 5 s | 0.99; 0.88 | 1,163; 3,342 | **2.31 s** | **23** |
| Two sites | 0; 0.18 | 124; 211 | 0.66 s | 0 |
| The return, 53 s | 0.38; 4.3 | 110; 393 | 1.63 s | 0 |

| What was slow or failed | Cause |
|---|---|
| 22 `STALENESS_EXCEEDED` | [K1121](bugs/bug-k1121-new-loop-fails-bounded-reads-in-a-failover.md). Each gateway of the next site went from one loop to two. It is fixed, but has not run on these machines since |
| The lost site's reads took up to 5.0 s, for 3 s, and one got `OVERLOADED` | Probably bodies. A gateway knows nothing of what a new client holds, so it sends every body once. The three machines sent 105 MB/s each in those seconds, against 65 afterwards, with over 2 cores idle. One of the site's two workers also lost 3 cores to its host. Not isolated, and not fixed |
| The append | The coordinators were elected after 0.6 s and the bulk partition after 0.7, but the sequencer after 1.0 and the partition after 1.2, all at one site. Then the backlog took a second, at 151 MB/s. **Why those two were late is unknown.** With either link cut 50 to 400 ms early, the simulation elects the three groups within 150 ms of each other |
| 0.28 s of the return, and its append | The leaders moved back 11 to 13 s after the site had started, while its hosts were loading and [the catch-up](bugs/bug-k1120-unpaced-catch-up-of-a-site.md) used the links. The partition followed the sequencer after 2.4 s |
| The other 0.1 s | The returning site's local p99 was 150 to 450 ms for 11 s, before it fell to 25. Probably its clients came back while the graph host, which was last, was still catching up |

So the loss itself cost no less than in the first run, although its append was quicker. The simulation has no limit of bandwidth, and shows neither the bodies nor the backlog.
