# Several loops, and fewer processors

**Problem.** A gateway had one loop and, on a shared machine, four processors at any load. It saturated while cores idled, and at moderate load spent most of its time waking threads.

"Quiet" figures are single runs of `local` with 100,000 customers for 3 s on 32 virtual CPUs of a Zen 3, with the clients' document cache and shared memory. Eight of twelve
groups of runs lost 80 to 600 CPU seconds to the hypervisor and are left out, which is why nothing here has three alternating runs. No run had a wrong answer.

## Loops

| Option | Outcome |
|---|---|
| One loop for each core, each stream assigned to one | Not built. Every loop sends its own messages, so moderate load would cost several times as much, and one client would use one loop |
| One loop, with merging and the cache moved out of it | Not built: it moves the limit by a third, and adds a hand-off |
| Loops are started on demand, and each batch of a stream goes to the next | Kept. An unused one is closed after 10 s, so an idle gateway has no more connections than before |

| Quiet, reads/s | One loop: p50, p99 ms; gateway cores | On demand |
|--:|---|---|
| 60,000 (the first rate, so p99 is that of cold caches) | 4.3, 246; 3.0 | 3.2, 455; 3.9 |
| 90,000 | 23, 98; 3.4 | 7.3, 34; 4.5 |
| 120,000 | Not run | 950, 2,600; 5.6 |

**The target of 150,000 at 10 ms is missed.** At 90,000 the servers use 18.5 of the 32 hardware threads, half of that for searches, and the generator 5. At that cost 150,000 need 39.
At 120,000 a third of the gateway's time was page faults of the growing backlog.

Three mistakes in the rule for the number of loops:

- It used elapsed time. On 8 saturated CPUs a gateway then ran four loops with a fifth of a core each. It now uses the thread's CPU time, which is read only after a long step, because a call takes 0.86 µs.
- It added a loop at 70% and removed one at 50%. One loop is about 60% busy at 15,000 reads/s by the profile, and yet serves 45,000, because its batches grow. So a second loop would stay after any spike. Now it is 85% and 75%.
- Each loop compared the misses of the shared cache with its own reads, and so took itself for cold and let its queue grow to 2 s.

Loops share the document cache under a read lock, and some counters. With the clients' cache, few hits reach it.

## Processors and the message interval

| Quiet, 30,000 reads/s | p50 ms | p99 ms | Server cores | Gateway cores |
|---|--:|--:|--:|--:|
| 100 µs between messages | 1.7 | 6.2 | 9.3 | 2.9 |
| 200 µs | 3.0 | 9.2 | 7.2 | 1.9 |
| 130 µs, and a client sends at most every 250 µs | 2.2 | 7.4 | 8.6 | 2.6 |
| 130 µs, two processors and one loop | 2.3 | 6.7 | 7.2 | 1.7 |

With 70 µs, other quiet runs that day had 10.3 to 11.3 cores and a p99 of 5.4 to 6.1 ms. **Choice: 100 µs, and processors that follow the process's CPU time,** from two on.
That combination was not itself measured on a quiet machine. Pacing in the client gained little, cost latency, and does nothing for many small clients, so it was not kept.
Continuing with the next step after writing, instead of on a new goroutine, made no clear difference in a disturbed pair of runs (3.04 against 3.14 gateway cores), and was not kept.

**The target of 6 cores at 4 ms is missed.** A gateway's profile with four processors, at 132 µs a read: the scheduler 20%, waking receivers 19%, handling responses 17%, decoding 5%, starting reads 5%.
The searches alone take 2.9 cores.

## A cold gateway

Page faults inside the loop were the prototype's finding. The first 256 MiB of the heap are now faulted in by another thread once the first stream opens, so that an unused gateway stays small.
That takes 0.38 s of CPU out of the loops. Every run that was to measure the first 2 s, and the tail of a failure at the peak, was among those that the hypervisor disturbed, so **the target of 20 ms is not shown.**
The rest of the huge pages is [faulted in ahead of the cache](limits-at-the-peak.md#faults-of-huge-pages-in-the-loop).
