# The cost of a generation, and a host's write rate

All runs were on 32 otherwise idle virtual CPUs of a Zen 3, with one virtual disk.

## The monitor thread: no gain

A first profile of `local` gave Go's monitor thread 0.63 cores. It polls every 20 µs while an `fdatasync` holds a processor. The attempt released the processor
before that call, through the runtime's `entersyscallblock`.

| `local`, 200,000 customers, alternating | Server cores | Outbox cores | p99, ms |
|---|---|---|---|
| Unchanged | 14.3†, 13.4, 13.9 | 1.41†, 1.25, 1.33 | 7.3†, 6.7, 7.8 |
| Processor released | 13.1, 13.6, 13.2 | 1.23, 1.27, 1.22 | 6.4, 7.2, 6.3 |

† 0.4 cores of steal time.

The ranges overlap, and the thread woke about as often, because each `pwrite` wakes it too. That does not justify `go:linkname`, so it was dropped.
The guess was wrong because the first profile had 15 cores of steal time, which inflates whatever leaves the virtual machine. A quiet one shows 0.15 cores.
`wait.StartClock` no longer wakes the thread; that was not measured by itself.

The outbox takes 1.0 to 1.1 cores at 50,000 events/s with [shared memory](shared-memory.md), and 1.1 to 1.25 without. Its profile is flat, and its three fsyncs for each generation take 0.1.

## 1,000,000 events/s: missed

`peer` with three outbox nodes, two replicas, eight streams, 3,000 reads/s and `history_budget: 8GiB`. One run each.

| Version | Feature shards | Seconds | Result |
|---|--:|--:|---|
| Before shared memory | 1 | 14 | Every event was acknowledged on time, but visibility fell behind by 0.35 s a second. A shard has one writer, which took about a core |
| With it | 4 | 32 | Visibility p99 28 s, with fewer cores in use than before. No read failed |

The second run has not been explained. No role was short of CPU. It writes six copies of every event to one disk, about 190 bytes each: 1.1 GB/s and 36 GB before checkpoints,
so the disk's bandwidth or space is the first suspect. Neither was recorded. On a file system in memory, 400,000 events/s for 8 s did not stall, on a busy machine.

A host now collects its shards concurrently after a large commit, as it already applied them. A prototype of that raised the rate of a host with 12 shards from 0.30–0.36 to
0.43–0.54 million events/s. It was not measured again, and runs shorter than the retention window collect nothing.

## The pause of 0.6 s: not reproduced

Two runs of `local` for 45 s, with 4,000,000 customers, had a slowest visibility of 104 and 52 ms. Each included two checkpoints of 1.8 GB. A separate process that
synced a small file every 20 ms never waited 80 ms. So checkpoints did not pause publication on that machine, and the cause of the pauses in
[the earlier runs](cost-of-bug-fixes.md) is still unknown. The slowest read of a second did not follow the checkpoints either: 7 to 53 ms, and once 161 ms, with or without one.
