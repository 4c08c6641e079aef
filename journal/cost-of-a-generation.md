# The cost of a generation, and a host's write rate

"Quiet" is 32 otherwise idle virtual CPUs of a Zen 3, with one virtual disk. "Busy" is such a machine beside builds and tests.

## What the write path takes

`local` with 200,000 customers, 50,000 events/s and only 300 reads/s, in cores. The roles are the calmest busy run. The causes are a profile of another, scaled to the same sum.

| Outbox | Coordinators | Feature hosts | Graph hosts | Document hosts | Gateways | Sum |
|--:|--:|--:|--:|--:|--:|--:|
| 0.98 | 0.26 | 0.31 | 0.20 | 0.26 | 0.20 | 2.2 |

| Log writes and fsyncs | Go's monitor thread | Go's scheduler | Applying | Receiving and validating events | Raft's messages | The 300 reads | Feed, archive, reports, gRPC |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.27 | 0.32 | 0.30 | 0.17 | 0.15 | 0.15 | 0.25 | 0.6 |

So the writes take about 1.9 of the 7.7 to 8.7 cores at the peak. A generation is four Raft rounds of three members (partition, cut, record of the
publication, publication) and a commit on six hosts: 18 synced writes, 64 times a second. The roofline is those writes at 170 µs each, which is
the kernel's and the hypervisor's share (0.2 cores), about 60 wake-ups at 50 µs (0.2), and 8 µs for each event on all its nodes (0.4). The rest is spread
over dozens of functions, none above 0.05 cores. Even a free write path would leave `local` at the target of 6 cores, not below it.

## Cuts out of phase with the flusher

A trace of each step showed the cut at 2.2 ms after the flush began, but at 14 to 18 ms at p99. About once a second a second cut came between two rounds. The sequencer kept its average
rate by delaying the next 12 to 25 cuts, by up to 7.5 ms each. Now a cut follows each round at once, and while rounds go on nothing else causes one (`sequencer.CutSchedule`).

| Quiet, `local`, 200,000 customers, 6 s, alternating | Server cores | Outbox | Monitor threads | Visibility p50, ms | p99 | Read p99 |
|---|---|---|---|---|---|---|
| Before | 8.6, 7.9, 9.0 | 1.05, 0.96, 1.08 | 0.35, 0.32, 0.37 | 23, 24, 24 | 36, 40, 36 | 6.1, 5.8, 6.6 |
| **Cuts follow the rounds** | 7.8, 7.7, 8.7 | 0.96, 0.93, 1.05 | 0.31, 0.32, 0.36 | 21, 21, 22 | 32, 32, 33 | 6.0, 6.0, 6.9 |
| **and direct log writes** | 8.1, 7.7, 8.3 | 0.93, 0.87, 0.94 | 0.24, 0.24, 0.25 | 22, 21, 22 | 32, 32, 33 | 6.5, 6.0, 6.6 |
| or a timer slack of 1 ms for the monitor thread | 7.6, 7.5, 7.9 | 0.86, 0.86, 0.89 | 0.14, 0.13, 0.14 | 22, 21, 22 | 32, 32, 33 | 5.7, 5.8, 6.5 |

The first row always ran first, and its search was slower too, so its cores show no gain of the second. The median generation is now committed in its partition after 2.0 ms, cut at 3.1,
durable on the last host at 5.5, recorded at 8.1 and published at 9.1. The other 12 ms of visibility are the waits for the producer's and the flusher's batches, and the way to the client.

## A synced write

A throwaway program wrote 40 KB every 15 ms. CPU µs of the process for each write, on the busy machine, less the 50 µs of its wake-up:

| Method | CPU | Context switches | Verdict |
|---|--:|--:|---|
| `pwrite`, `fdatasync`, `pwrite` of the marker | 530–590 | 11–14 | Before |
| The same, with the processor released (`entersyscallblock`) | 340–480 | 6 | An earlier attempt around `fdatasync` alone gained nothing, because each `pwrite` wakes the monitor thread too |
| `O_DIRECT` and `RWF_DSYNC` | 500–520 | 14 | |
| **Both** | 350–360 | 6 | Chosen, with `pwrite` and `fdatasync` in place of the flag, so that a trace of a node still shows its syncs |
| The direct write through io_uring | 90–190 | 1 | Rejected. Its completion runs on the submitting thread, which may by then be blocked in another goroutine's fsync of the backup location. It also took up to three times as long |
| Through Linux AIO and an `eventfd` | 150–250 | 1–3 | Rejected. A process with an AIO context takes 75 ms longer to exit, and its peers see the closed sockets that much later |
| As a raw system call | 160–200 | 3 | The floor. A stalled disk would stop the garbage collector, and so the reads |

The timer slack gains most in the cluster, but setting it for another thread needs `CAP_SYS_NICE`, and it delays the takeover of a blocked processor. It was not kept.

Direct writes save about 0.1 cores on `local`, which is within the spread of the sum. At 1,000,000 events/s they allocate no pages: 7.0 server cores instead of 8.7, and an initial load of 9.9 s instead of 11.9, in one run each.
Their price is that the sync marker reaches the disk with the next write, or within a second. After a kill in that time, damage to the last batch looks like a torn tail, as it always did after a power loss.

**No gain:** a handwritten decoder of requests, with the events in slabs and their strings in one copy of the request. It made a quarter of the allocations, but took 24–28 µs for 60 events against 27–33.
The cost is the bytes of fresh memory, not the number of objects.

## 1,000,000 events/s

`peer` with three outbox nodes, two replicas, four feature shards, eight streams, 3,000 reads/s and `history_budget: 8GiB`. An earlier run had a visibility p99 of 28 s, with no role short of CPU.
**The cause is the one disk.** Three outbox logs, two hosts' logs and the archive take 1.15 GB/s. The quiet machine's virtual disk takes 1.8 GB/s for 2 s, and 1.3 for about 12 s. It then falls to 0.33–0.55 GB/s,
and visibility falls behind from that second on (p99 37 s through the page cache, 30 s with direct writes; no read failed). The rows are random floats, so compression would not help. With a disk for each node, the busiest writes 0.4 GB/s.

On a file system in memory the busy machine kept up for 14 s, on 13.7 cores: visibility p50 61 ms, p99 0.5 s. The outbox leader then used 2.4 cores of the 3 that its share of the machine
allowed. So outbox nodes and feature and graph hosts now raise `GOMAXPROCS` while they are busy, as gateways do. With a retention of 9 s, so that every event is also collected, visibility p99 was 15 s
before that and 4.9 s after, in one run each on the busy machine. Four feature shards are then the limit.

Collection prefetches the boundary tags of the values that it frees. `BenchmarkApplyAndCollect` takes 1.8, 1.8 and 2.0 µs an event instead of 2.2, 2.2 and 1.9, which is near the noise.

A shard has one writer, which applies about 650,000 events/s, and less while it collects. The shards of a host are applied and collected concurrently, so a host uses at most a core for each shard.
Several writers in one shard would need an arena for each; `genpin shards split` gives the same.

The quiet machine loaded the 4,000,000 customers of `local` in 61 s, where 150 million in 20 minutes need twice that rate. It writes about 30 GB to that disk, so the same limit is likely.

## The tail, and the pause of 0.6 s

Quiet, `local` with 4,000,000 customers for 80 s, which include checkpoints, backups, merges of the vector index, the first collection, and discards of up to 390 MB/s: read p99 6.6 ms, p99.9 9.9 ms, visibility p99 34 ms.
No second had a read p99 above 10 ms or a visibility above 50 ms, and those with 350 MB/s of writes differ from those with 100 by about 1 ms.

The pause of [the earlier runs](cost-of-bug-fixes.md) has not recurred in three such runs. Those began 10 s after an initial load that writes about 30 GB. When this disk is throttled, one Raft round takes up to 0.4 s and a host's commit 0.6 s,
so it is the likely cause. That is an inference: the disk was not recorded then.
