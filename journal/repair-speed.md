# The speed of repairs on the disk engine

## Problem

With 40 million customers, `d64f3d93` rebuilt a graph host at 35 MiB/s, backed a graph shard up at 10 to 18, and split it at 6. A restore took 24 minutes, and in its tail each outbox node
read 16 times the bytes that it sent. `scripts/measure_repairs.py` shows the same rates on one machine with 1.5 million customers, whose graph has 800 MiB in about 6.5 million keys.

**The limit.** A copy needs about three moves in memory and two checksums at each end, which is 0.7 CPU seconds a GiB by arithmetic. The sender took 16 to 19, and the receiver 17 to 26.

| Where it went, in one profile of each end before these changes | Share |
|---|--:|
| Sender: two searches of the index and two of the cache for each key, all misses of the processor's cache | 22% |
| Sender: the session's map of loaded blocks, and copying each block three times | About 20% |
| Sender: sorting the roots of a segment | 8% |
| Receiver: sorting 16 MiB of versions by hash, and then fetching them in that order | 20% |
| Receiver: the index, which grows by a quarter and so moves each entry five times | 11% |
| Receiver: filling the cache afterwards | 24% |

Two causes are in no profile:

- An export waited for each history block alone. 4,000 keys with five versions took 16,005 reads, one after another.
- A subscriber read and decoded a whole segment of the archive, and a node cached four. After a restore each shard is at the generation of its own backup, and so has its own subscription.
  With more than four, each response of 1 MiB could read its segment of up to 32 MiB again.

## Options

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Copying a shard | The same chunks, made and consumed sequentially. No format changes, and backups, splits and restores gain too | Sending the segment files, which is near the limit. It helps only a rebuild between two `disk` hosts. The sender would have to keep compacted files, and the receiver would get garbage that erasure must then track |
| Finding the live roots | The listing keeps each root's offset, and the export uses that root even if a flush has replaced it. If its segment is gone, the key takes the old path | Reading the footers: a key that moves during the export would be missed or repeated |
| Colliding keys in an import | The index gets each root at once, and a second key of the bucket finishes the open segment. That happens about once in 14 million keys | Sorting smaller batches: each would end a segment |
| Reading the archive | A section for each shard, with its own checksum, in format version 5. A subscription keeps the unsent part of its segment | A larger cache: the subscribers are up to an hour apart. One subscription for each host: the archive is still read once for each of 19 hosts |

The segment keeps its checksum over all bytes, so an earlier release still reports a later format and not damage. A subscriber no longer notices damage in the sections of other shards. A restore reads all.

## Measurements

`scripts/measure_repairs.py BINARY_DIRECTORY MODE`, at 1,000 reads/s and 20,000 events/s. The two versions alternated on 12 CPUs of a Xeon, which other tests shared: the load average was 20 to 140.
So the CPU times say more than the wall times. No run had a failed read or a violation.

| | `d64f3d93` | Now | Its cause |
|---|---|---|---|
| Rebuild, MiB/s | 28, 72, 63 | 228, 233, 177 | |
| Sender, CPU s/GiB | 15.7, 19.4, 17.2 | 5.1, 4.9, 4.2 | The export |
| Receiver, CPU s/GiB | 17.2, 26.2, 23.7 | 15.4, 13.2, 12.7 | The import |
| Split, MiB/s | 7.9, 7.3, 5.8 | 24.9, 29.0, 19.6 | Both |
| Split, CPU s/GiB | 62, 64, 73 | 29, 25, 29 | |
| Full backup, MiB/s | 16.9, 16.4; the third run wrote none | 36.9, 40.2, 49.7 | The export |
| Restore: MiB that the outbox read, of an archive of about 1,670 | 11,667; 7,347; 7,892 | 2,476; 1,723; 1,701 | The archive |
| Restore: the outbox's CPU seconds | 26.8, 15.5, 15.2 | 6.5, 6.8, 5.6 | The archive |
| Restore: seconds in all | 29.5, 24.6, 44.1 | 20.5, 30.5, 29.4 | **No gain is shown** |

- The receiver now also compresses its nodes and fills its cache, which `d64f3d93` does not. With those two and the old import it took about 33 CPU s/GiB, in one run just after the load.
- The history of the 4,000 keys takes fewer than 400 reads, in batches. Its gain in time was not measured alone.
- The rehearsal's location is in the page cache, and its restore waits for the hosts' CPUs. So it cannot show what the fewer bytes gain where the location's link binds.
- The sections and the subscription's memory of its segment were measured only together. An archive of format version 4 gets only the latter.
- The backups' runs had a `checkpoint.interval` of 3 minutes. The script now has 1 minute, so that each run writes some.

**Wrong guess:** that an export was slow because it decodes and encodes each entry. That was about a tenth of its time.

## On separate machines

**Question, written beforehand.** Loopback has no bandwidth limit and no compression. Does a graph host's rebuild reach half of its link's or its disk's speed under the peak, and fail no read?

Five virtual machines: two graph hosts of 4 cores with caches of 3 GiB, one of 8 cores for the outbox, the coordinator and small features, one for a gateway and the documents, and one for the load. They had 8 million customers,
whose graph has about 4,200 MiB, and no backups. One TCP connection between the hosts carried 186 MiB/s, and the disk wrote 336. Each version ran once at the peak and rebuilt a host three times, **so the versions did not alternate.**

| | `d64f3d93` | `d257fab3` |
|---|---|---|
| From the host's start to its last shard, s | 63, 62, 78 | 23, 24, 23 |
| MiB/s of keys and values, where 93 is the target | 66, 67, 54 | 183, 179, 182 |
| Idle cores of the receiver | 1.5 to 1.9 | 0.5 to 0.7 |
| Reads refused | 24,715, in the third rebuild | 74,484, from 5 s before the first kill until 8 s after it |
| Violations | 0 | 0 |

The rate meets its target, and the receiver's CPU binds. **The refusals are not explained.** The queue began to grow 7 s before the kill and 24 s after the load, no node logged anything, and the other two rebuilds had none.
The one gateway had no reserve: round trips had a p99 of 16 to 23 ms, and a second without a rebuild a read p99 of 30 to 420 ms. The restore was not run on separate machines.

## At the peak, in alternating runs

One machine with 32 virtual CPUs of a Zen 3, the same 8 million customers (4,235 MiB), and seeds 1 to 3. No read failed, and no run had a violation. The release's second run had a late generator.

```sh
scripts/measure_repairs.py bin rebuild --reads-per-second 30000 --events-per-second 50000 --set customer_count=8000000 \
  --set cluster_settings.stores.graph.cache_size=3GiB --set cluster_settings.stores.feature.cache_size=3GiB
```

| | `d64f3d93` | `70d97367` |
|---|---|---|
| Rebuild, s | 67, 88, 62 | 18, 19, 27 |
| MiB/s | 64, 48, 69 | 238, 218, 157 |
| Sender, CPU s/GiB | 39, 45, 39 | 8.8, 9.9, 12.4 |
| Read p99, ms | 244, 459, 21 | 8.7, 9.1, 42 |
| Worst second's p99 during the rebuild, ms | 459, 158, 51 | 13, 13, 79 |
| Steal, cores | 1.7, 4.0, 0.1 | 0.0, 0.3, 2.8 |
| Initial load, s | 69, 63, 60 | **82, 99, 97** |

The refusals did not recur with a gateway that has a reserve. That does not explain them. **The initial load was slower than the release's,** also in the quiet runs, and the cause is unknown.
With 3 million customers, two runs each showed no such difference: `d64f3d93` took 32 and 33 s, `11f4840f` 36 and 32, `1c5c4a87` 41 and 32, and `9ec922f4` 34 and 32, or 38 and 32 without compressed nodes.

## What stands in the way

- **A rebuild** is bound by the receiver: 13 CPU s/GiB allow 230 MiB/s on three idle cores. Its profile is flat: compressing nodes 20%, growing the index 13%, filling the cache 9%, decoding 10%.
  Between machines the sender also compresses with S2, which loopback skips. Only sending files would gain much more.
- **A backup and a split** are paced to half a core on purpose. A backup is also read back, and a split exports the shard once for each half.
- **A restore misses twice the location's delivery time by design.** The command reads each backup, writes it and reads it back, and then each replica reads it. That is five transfers with two replicas, and three
  pass through one machine. The header names the cluster and every later checksum depends on it, so the location cannot copy an object by itself.
- **A shard without a backup replays the initial load,** at 60 to 70 CPU s/GiB for the graph where a backup takes 13. The first backups are spread over `checkpoint.interval`, so that is the case for up to an hour after the load.
