# The generator's own cost

**Problem.** At 30,000 reads/s `genpin-bench` took 4 to 5 cores and sent reads 2 to 6 ms late at p99, which is more than the target for the whole read. On `peer`'s two cores it saturated before the servers did.
Each answer became over 100 objects and 40 KB of garbage, and the checker hashed 20 expected texts and computed 20 norms again for each.

| Change | Why |
|---|---|
| The checker parses the encoded response in the receive buffer (`check/answer.go`) | 3 allocations and 1 KB an answer. It has its own field reader, which also checks wire types, so that it shares no mistake with the servers' |
| It keeps the digest and norm of the version of each document that it compared last | Every hit is still compared, and its score still recomputed in float64 |
| The reads that are due at one wake-up share a message | A send on loopback, which includes waking the gateway, costs as much as building ten requests |
| The pacer has its own thread, with no timer slack and a scheduler slice of 100 µs | It then takes a CPU when it wakes, instead of waiting for another thread's slice to end |
| The checker's idle-priority thread holds the queue's mutex only to swap two slices | Receivers waited behind a thread that the kernel does not run on a busy CPU |

A read's latency now ends when the checker has parsed its answer, instead of when the Go client has decoded it. The decoder of `GetContext` is covered by `test/audit` and `test/workloads`.

The changes were measured only together, on a machine whose other users withheld 2.6 to 7 cores, so only the CPU time means anything. `peer` with 100,000 customers and 2,000 documents, at 20,000 reads/s and
33,000 events/s, with the generator on two cores and the servers of `a358601`; alternating:

| Generator | Cores | Lag p99, ms |
|---|---|---|
| `a358601` | 1.44, 1.67, 1.68 | 2.5, 4.5, 5.6 |
| Now | 1.03, 1.03, 1.07 | 3.4, 5.6, 7.4 |

A Python loop that only sleeps on the same CPUs woke 2.1 ms late at p99 (one run, later), so these lags are mostly the machine's.

With texts of up to 2 KB at 30,000 reads/s, one run each on two cores, the earlier one saturated (1.91 cores, 72 ms late) and the new one took 1.53 cores and was 2.8 ms late. In the one run with almost no steal time,
on four cores, it was 0.9 ms late. At 90,000 reads/s the pacer's thread is 46% busy. What remains, at 30,000: system calls 25%, hashing the texts 8%, the model's map 9%, the scores 8%.

**HTTP.** `protojson` took about 400 µs for an answer, which is 12 cores at the peak. `internal/bench/transcode` converts JSON to protobuf without building a message: 70 µs with `jsontext`, and 29 µs with `fastjson`
(one run each, in microbenchmarks). `jsontext` was kept, because it is already a dependency and validates its input, which is part of the check.

## 44 cores on a machine of 32

`server_cores` is the sum of the increases of each node's `process_cpu_seconds_total`. A node counted as restarted, and its whole counter as new, if `process_start_time_seconds` rose by over a second.
That metric is the boot time from `/proc/stat` plus an offset, and the boot time moves with every step of the wall clock, as when a virtual machine resumes. One step thus added every node's initial load to the measurement.
A page without the counter read as 0, with the same effect. These are the only two paths to a value above the machine's cores; the logs of the two runs no longer exist, so which one they took is not known.
Now only a counter that decreases is a restart, as in Prometheus, and a page without one is no sample. `TestCPUTimeCountsOnlyTheMeasurement` has both cases.

## Late at 60,000 reads/s and more

**Problem.** At 90,000 reads/s the generator sent reads 8 to 44 ms late at p99, and at 30,000 it took 2.2 to 2.7 cores.

We expected garbage collection. A pacer that logged each delay above 1 ms showed 1,317 of them in 9 s at 70,000 reads/s, and one collection. `/proc/thread-self/schedstat` gave the cause: with 13 of 16 CPUs busy,
the pacer's thread spent 1.5 of 5 s in the kernel's run queue, presumably behind the threads that its sends had woken.

| Change | Gain by itself |
|---|---|
| The pacer's nice value is -20, where the process may set that | Run-queue time 1.52 and 1.56 s of 5 before, 0.24 and 0.24 after, alternating |
| The pacer takes no lock for sessions and leases, and receivers none for staleness | Delays while building requests fell from 0.19 to 0.10 s a second (separate runs) |
| The checker runs at normal priority | Not measured. An idle-priority thread that the kernel does not run can hold a mutex or a processor of the runtime, or stall a collection; its gain had never been shown ([peer-comparison.md](peer-comparison.md)) |
| A hash table in which a customer's keys are adjacent, and a loop that loads the hits' entries together | Finding the newest version: 12% of the profile before, 5% after, with fewer documents |
| Scores are recomputed with AVX, still in float64 | The scalar loop was 6% of the profile |
| Requests, their state and observations are pooled | About a third of the garbage is left, by the objects' sizes, so the ballast is half as large |
| The runtime's AES hash instead of xxHash | None: both wait for memory, at about 6 GB/s. Kept, because it needs no dependency |

All together, alternating on 16 CPUs of a shared machine, with the same unreplicated servers, four gateways and 20,000 documents; 4 s a rate:

| Generator | Cores at 30,000 | Lag p99, ms | Cores at 55,000 | Lag p99, ms |
|---|---|---|---|---|
| Before | 2.4, 2.4, 2.4 | 0.7, 0.6, 0.7 | 3.2, 3.2, 3.3 | 2.7, 1.8, 2.6 |
| After | 2.0, 2.0, 2.1 | 0.2, 0.2, 0.3 | 2.6, 2.6, 2.9 | 1.4, 0.8, 0.9 |

90,000 reads/s needs more CPUs than that, and was not measured here. What remains at 30,000: system calls 20%, comparing 24%, parsing and hashing 16%, the scheduler 8%, the writes 12%.

**HTTP.** `protojson` took 42 µs for a request, and takes 26 with the vector written separately (profiles of different runs). Posting without `http.Transport`, which has two goroutines for each connection,
took the generator from 6.1 to 5.6 cores at the peak, in single overloaded runs. It takes 5.0 when the servers keep up, of which half converts the answers' JSON.
