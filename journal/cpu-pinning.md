# Pinning processes to CPUs

**Problem.** The test kernel packs threads onto few virtual CPUs, so a woken thread often waits behind a search while other CPUs are idle. A prototype had halved the median by pinning (gateway-loop.md).

`local` with 200,000 to 300,000 customers, single runs of 5 s on 32 virtual CPUs of a Zen 3. 9085b79 has the last layout, and bd47c29 removes it.

| Host | Placement | p50 ms | p99 ms | Server cores | Steal time, cores |
|---|---|--:|--:|--:|--:|
| Quiet | None | 3.5 | 11 | 10.5 | 0.05 |
| | None, two processors for a gateway | 2.7 | 6.7 | 8.8 | 0.01 |
| | Each process on its own CPUs, the lowest four left free | 2.1 | 5.2 | 8.0 | 0.01 |
| | The same, two processors for a gateway | 2.3 | 5.8 | 8.0 | 0.02 |
| | All servers on the upper 12 CPUs | 2.7 | 8.1 | 8.7 | 0.00 |
| Contended, with the earlier mutex | None | 12 | 174 | 11.7 | 6.3 |
| | Each role on its own CPUs | 6.6 | 22 | 10.6 | 5.0 |
| | Each process, from CPU 0 up | 3.6 | 12 | 9.6 | 1.4 |
| | Scheduler slices of 100 µs, no pinning | 8.2 | 26 | 11.0 | 3.4 |
| | Each process, beside 8 busy threads | 16 | 67 | 9.8 | 1.9 |

The steal time differs too much between the contended rows to rank them. Wrong guess: that the choice of CPUs does not matter. The kernel packs the load generator and other programs onto the lowest ones, where the first layout had put the gateways.

**Choice: no pinning.** It is the best setting on a quiet machine, by about 0.6 ms at the median and 1.5 at p99, but it fixes each process's capacity. Real vectors need more than the four CPUs that a document host gets here, a restart
loads on two, and a node cannot know what else runs on its machine. An operator who knows can set `CPUAffinity=` in the units.

## Preferred CPUs

[read-latency.md](read-latency.md) then showed that nothing else comes near pinning: 1.3 and 4.4 ms against 2.0 and 5.9. So a version that meets the objections was built. **It was not merged.**

| Objection | Answer |
|---|---|
| It fixes a process's capacity | A node leaves its CPUs after 200 ms above 80% |
| A node cannot know what else runs | The signal is the idle time of those CPUs in `/proc/stat`, so another program's load, a second cluster's and steal time count like its own |
| A restart loads on two CPUs | A node starts unconfined, and returns only after 1 s in which its load would have fitted |

Rejected: the threads' run-queue times as the signal, which takes a file for each thread. An idle node reads nothing and has no preference, so neither do most tests' clusters.
A surge is still confined for up to 400 ms. With six nodes on six CPUs nothing is confined; there, a CPU for the gateway alone gave 10.8 ms at 48,000 reads/s against 13.7, and 10.1 against 6.7 at 40,000 (one run each).

Its only runs were on a host that withheld 1.6 to 9 cores. There it had 5.7 and 256 ms, and 5.8 and 229, against 3.0 and 145, and 4.9 and 29, without it, and more steal time. Using more virtual CPUs may itself cause
steal time, which is why this kernel packs. A quiet comparison is missing.
