# The disk engine

**Decision.** A hash index in memory leads to one copy-on-write tree for each key, in immutable segments. Superseded versions
are in segments of their own. It replaces Pebble. `go doc ./internal/mvcc DiskEngine` has the invariants.

## Problem

150 million customers need 210 GB in the memory engine. Pebble took 48 to 261 µs a read and five times the data on disk, and was
only scratch space: a restart imported a whole checkpoint. The budget is 200 B of memory a customer, who has 5.3 keys, and 1.5 times the
data on disk. A third of the reads go up to 30 s back, and the hottest key has 20,000 versions inside one lease.

## Roofline

The limit is the disk's random reads: 70,000 to 130,000 a second on the test machines. A customer's read needs 1 feature key and 4.3 graph
keys, and a write needs its key, because the backfill rule and the statistics depend on the previous version. With caches of 6% and Zipf
keys, an optimal cache misses 21%. So 30,000 reads/s and 50,000 events/s need at least 44,000 reads/s from the disk, and uniform keys 195,000.

## Options

The alternatives were rejected by reasoning, not built.

| Question | Chosen | Rejected |
|---|---|---|
| Layout | One block for a key, rewritten whole | Sorted runs: a customer's four groups end up in several runs, which is 1.7 reads at the same space. Blind writes would not pay for that, because the previous version must be read anyway |
| Index | 48-bit hash → location, 16 B a slot at a load of 68 to 85% | An entry for each subkey: 186 B a customer. Ignoring collisions: 64 bits collide once in 14,000 shards of 50M keys. Colliding keys share a tree instead, so a test can force that |
| Wide keys | A B+ tree of at most 64 entries or 32 KiB a node | One blob: every new edge rewrites all |
| History | Blocks in history segments, deleted whole | Old roots as history: with uniform writes 2.7 GB beside 7.2 GB of features. Versions inside the tree: a stale one stays in most keys, 25% more space |
| Finding an old version | A skew-binary stack of pointers in the entry | A linked list: one read for each flush, thousands after a backlog. A second tree: a further read in each flush |
| Recent writes | The memory engine as a memtable | Appending a block for each mutation: a loaded edge writes 3 KB |
| Restart | Replay the segments' footers, 8 B a key | A copy of the index in each checkpoint: 350 MB for each flush of a large shard, or a long replay |
| Statistics | A ledger by generation, of bounded size | Counting what the files hold: `Collect` would have to rewrite blocks |
| Waiting for reads | A pool of rings, each waited for in the network poller | One thread for a shared ring: three wake-ups a read. Blocking in `io_uring_enter` or `pread` holds one of a host's few processors until `sysmon` takes it |

A deleted key leaves a removal in a footer for as long as an older segment may have its root. Compaction is greedy, and keeps garbage below
20%: the graph's encoding takes about 14% more than its data, and 1.14 ÷ 0.8 is 1.43.

## Reads that miss the cache

A gateway batches queries, so a miss would delay its whole batch. The host therefore runs a batch on its receiving goroutine with a session
that refuses to wait, sends the results that it has, and lists the others in `postponed_queries`. A goroutine then reads all missed blocks at
once and answers those. A search never waits: it leaves out a body that is not cached, and the gateway fetches it as it does for old documents.

## The cache

Simulated with 1M keys, Zipf 0.99 and room for 5.6%. The best possible miss rate is 21.2%.

| First priority, maximum, step of a read | Misses |
|---|---|
| 1, 3, 1 (the first version) | 28.6% |
| 0, 3, 1 | 27.3% |
| 0, 15, 4 | 24.6% |
| **0, 31, 8** | 24.0% |
| The least of 8 sampled counters | 24.6% |

A hand that moves through a linear-probing table in order empties it behind and crowds it ahead, so the hand strides.

## Backups

The first plan was that a backup sends the new segments. That was not built, for three reasons: compaction makes new segments of old data,
so 1% of changes can be 4% of the keys plus three times that in moved ones; a restore into another engine would need random reads of the
objects; and every change of the writer would force a full backup.

Instead an increment is an ordinary checkpoint of the keys that changed after its parent's generation. A restore reads the newest layer
first, and skips the keys that it has seen. The engine finds those keys by the newest generation of each segment and root. To find deleted
ones, it keeps one tombstone of a key until the backups have passed it, and records in the manifest what it has forgotten. Each increment is [compared with the shard](checked-increments.md).

One chain would let one damaged object lose both retained backups. So there are two, and each increment covers two intervals.

## Compaction by age

The engine has no clock, so age is a generation. Each segment records the oldest generation at which one of its versions may have been replaced, and its oldest tombstone.
A request makes those at or below a generation due. Rewriting every segment older than the request would need no counters, but would rewrite unchanged data several times a day.

An inner node has the first subkey of each child, which may be that of a tombstone, and so the id of an erased entity. Its entry therefore carries that tombstone's generation.

A dropped vector ends without a mutation. Tombstones that each replica writes for itself could remove a named vector, but not the default one from a value without changing that
version's generation. So the store gives the engine a filter, and a segment records the filter with which it was written.

## Documents

The disk engine holds whole values. A record id of the vector index does not outlast its process, so a small memory engine holds those, and a
start imports the shared documents again. One bit of the hash marks an owner's key, so that import reads no own document.

## The first version under load

Its one run of `local-disk` had 21,290 errors in 80 s, all in the first 22, and a load of 220 s. Counting the reads by purpose, beside the device's counters, showed four causes.

| Cause | Change | Effect |
|---|---|---|
| Cold caches miss twice as often. The first 10 s need over 100,000 reads/s, and the disk gives 80,000 to 95,000 | None can avoid a key's first read. The profile's 1 GiB is now divided by lookups: graph 608, features 352, documents 64 MiB | From an estimated 70,000 to 50,000 reads/s once warm, together with the next row |
| A flush cached every new block and its history, also of keys that nobody reads. That evicted the blocks that the next flush needed | A commit's miss enters at priority 7. A flush evicts only for a key that was found in the cache | Reads by flushes: 2,500 of 25,000 a second at an eighth of the size before; 300 of 50,000 at the full size after |
| A commit waited for the disk once for each shard and generation. With 12 shards and 1.3 ms a read, it could never catch up | It reads across generations, on a goroutine for each shard | Found by reading; not measured alone |
| On a saturated disk, writes of 256 KiB waited behind reads, flushes were overdue, and commits waited for them (inferred from the rates) | Writes of 1 MiB. Flushes and exports keep 64 KiB of reads in flight, and a commit more as it falls behind | Slowest visibility in the first seconds: 3 s before, 0.12 s after, but the first of these runs lost 4.9 cores to its host |

A load's flushes wrote 0.8 MB a shard, because each mutation was charged for a read at replay. One of the 12 shards was always merging small segments, and the host waited for it.
Charging only the mutations that visit a tree cut the load of 1M customers from 22 to 11 s, and that of 8M from 226 to 89 s with the other changes.

Four changes for CPU were measured only together: a filter for each memtable, a third stage of prefetching, one mapping with huge pages for a hash table, and pooled read buffers.
The graph host fell from 2.8 to 1.9 cores and from 1.95 to 1.74 GiB, but the earlier run is the one with steal time.

## Measurements

Commit 67cd8c8e on a quiet Zen 3 with 32 CPUs. Its one virtual disk also held the outbox and the backups, and gives 80,000 to 130,000 random reads a second. Single runs, with no violation.

| `local-disk`, 10 minutes | Result | Target |
|---|---|---|
| Errors | 981 `OVERLOADED`, all in the first second; 110,229 more in the 10 s of warm-up | None: **missed** |
| Read p50, p99, p99.9 | 5.6, 17.7, 51 ms. The p99 of the median second is 15.2 | 10 ms: **missed** |
| Visibility p99 | 49 ms | |
| Disk reads a second, at the end | Graph: 23,000 queries, 1,600 commits. Features: 10,800 and 12,000. Documents: 1,700. Each takes 0.5 ms | |
| Cores | 10.1: documents 3.9, gateway 1.9, graph 1.9, features 1.6 | |
| Peak disk ÷ (live + history) | 1.25 | 1.5 |

| Uniform keys, 15 s each | Result |
|---|---|
| 7,500 reads/s and 12,500 events/s | No error; p50 2.9 and p99 8.5 ms; 48,000 disk reads/s |
| 30,000 and 50,000 | The disk saturates at 108,000 reads/s. 13,700 reads/s are answered, and the others refused |

The first row has as many disk reads as the 10 minutes, and half the latency. So the disk alone does not explain their p99.
Two serial parts are suspects, because this profile has one gateway. The graph host made every walk's first attempt on the one stream's goroutine, which an earlier profile shows 80% busy;
walks now go to a worker at once while the previous batch has missed. And the gateway adds a second loop only at 85%. Neither was measured on a quiet machine, so the gain is unknown.

| `local` with 1M customers, all cached, 20 s, alternated | `disk` | `memory` |
|---|---|---|
| Cores | 11.5, 11.1 | 9.1, 9.4 |
| Of which features, graph, documents | 1.4, 1.3, 4.4 | 0.7, 0.9, 3.8 |
| p99, ms | 7.9, 7.6 | 6.3, 6.7 |

That is 22% more CPU and a 19% higher p99, against a target of 15%. So `memory` stays. A flush rewrites 900 bytes and a history block for a change of 200, which is most of the features' difference.

- **Restart** under the uniform load, from listening to serving: features 2.2 s, graph 1.7 s, documents 5.7 s. A document host with 100,000 shared documents took 2.8 s without load. Reading them was 0.6 of
  its 5.5 CPU seconds, and the rest built the search index, which is not stored.
- **Memory,** as anonymous resident memory after 140 s of light load, with caches of 16 MiB. From 0.5M to 4.5M customers the feature and graph hosts grew by 130 B a customer. With 2M more own documents,
  two for each owner, the document host grew by 11 B each. From 400,000 to 800,000 shared documents of 768 dimensions at a recall of 0.95 it grew by 1.6 KB each, and by 1.3 KB in the last sample, when Go
  had returned some of the build's heap. The mapped files of their floats and codes add 4 KB of pages that the kernel can evict.
- `BenchmarkDiskEngine` of the first version, 600,000 keys: an index of 21.7 B a key; files 1.23 times the data under uniform updates; 0.12 µs a key at a restart.
- A backup after 1% of the keys have changed is below 2.5% of a full one (`TestBackupHasOnlyTheChangesAndRestores`).

Wrong guesses:

- The index's mappings were rounded up to huge pages, which made 39 B a key of 23 at 3.5M keys in a shard. The table's own counter did not show it.
- Closing an engine removed its blocks from the cache in the table's order. That crowded the shrinking table, and took 8 s for 600,000 keys. They are now left to eviction.
- An export listed all keys before its first chunk, which for a large shard would outlast a peer's timeout of 3 s.
- That compaction or a backup caused the bad start. Neither read anything in those seconds.

Next: starting reads (`io_uring_enter`) is a fifth of the graph host, and scheduling as much. Half of the disk's reads are a walk's 4.3 keys, which lie in different shards' files.
Blocks that one host writes in the same generation could share a page, but that needs segments that shards share.

## At the carrier's size

150 million customers had to fit hosts with 24 GiB of disk. The graph took 650 B a customer, most of which is the names and types that every node repeats.

### A dictionary for each segment

| Option | Why not |
|---|---|
| S2 or zstd on a node | A node has about 100 bytes, and repeats nothing within itself |
| Compressing pages of 4 KiB | The cache would hold plain nodes, or a read would decompress 40 of them |
| The memory engine's dictionary of property names | It counts references, and would have to be in the manifest. It would hold data that no segment's age covers |
| **The segment's first 4 KiB as a dictionary** | Chosen. A flush writes in the order of a hash, so they are a random sample. They leave the disk with their segment, so erasure needs nothing new |

A node is literals and matches in that dictionary, at 3 bytes a step. The cache holds it compressed. A segment whose first 128 KiB save less than an eighth stops trying, as those of random floats do.

The graph's files fell from about 650 to 350 B a customer: 368 MB for a million with the commit log. With 150 million on real machines, each of four hosts had 11.5 GiB, or 330 B a customer.
In one profile, compressing was 16% of the flushes' CPU, and decompressing 1.4% of the graph host's.

With 3 million customers and a cache of 256 MiB, a walk's disk reads fell from 1.20, 1.20 and 1.14 to 1.10, 1.08 and 1.02 in three alternated runs. That is a tenth, because the misses of Zipf keys fall only with the logarithm
of the cache's size. The machine was busy and its disk saturated, so those runs say nothing about latency: the old code refused 277,000, 321,000 and 214,000 of 600,000 reads, and the new 340,000, 257,000 and 287,000.
**The final code has no run of `local-disk` on a quiet machine.**

Compression hid values from the tests that search the files for erased data, and they still passed. They now call `DecompressSegment`, and one also requires that it finds every live value.

### Waiting once for a batch's misses

See [K1111](bugs/bug-k1111-serial-disk-waits.md). Three alternated runs on a quiet machine: `local-disk` with 3 million customers and 256 MiB each for features and the graph, 10 s of warm-up and 20 s.

| | Before | After |
|---|---|---|
| Reads refused in the warm-up | 111,000; 85,000; 80,000 | 97,000; 61,000; 94,000 |
| Reads refused afterwards | 18,293; 0; 0 | 12,687; 0; 0 |
| p99 of the median second, ms | 18; 9; 9 | 598; 10; 10 |

**Wrong guess:** that these waits caused the p99 and the refusals. **No gain is shown here.** The device's counters explain the runs instead: it gives 55,000 to 75,000 reads a second, each in 3 to 4.6 ms once
it is saturated and in 0.55 ms before. The load needs 55,000 once the caches are warm, and more until then. The change stays because it bounds a batch's waits by the depth of its queries, and not by their number.

### Other changes

- **A start or a restore fills the cache** from the newest segments, one shard's step at a time. A saved list of the cached keys was rejected by arithmetic: for a cache of 60% of the data, reading the listed blocks
  takes as long as reading the segments, and the misses of those seconds have loaded the hottest keys anyway. The gain under load was not measured. An initial load already left the cache full.
- **Garbage stays below the free space** ([K1112](bugs/bug-k1112-garbage-fills-the-disk.md)).

### What stands in the way

- **Cold caches.** The first read of a key needs the disk, and nothing tells the hot keys after a load. A customer's 5.3 keys are in different shards' files, so only a placement that keeps them together would cut that.
- **Writes.** On a real feature host, 4.4 MB/s of log caused 25 to 35 MB/s of writes. By arithmetic, 9 are the log with its zero fill, 4 history, 7 the rewritten keys, and the rest compaction.
- **CPU when all is cached.** Profiles of both engines at 50,000 events/s differ by 0.2 cores of flushes on the feature host, of which compaction is 0.09, and by 0.1 of finding each write's previous version. No function is above a tenth of the difference, except copying and system calls. The target of 15% stays **missed**.
- **K1049** was not reproduced on a quiet machine, and its cause is unknown. A split and an export both touch fresh memory and then free it, which this hypervisor makes slow; that is a guess.

## Not built

- A damaged block restores its whole shard. Fetching the one key from a sibling would need a new call, and the block's other history.
- Nothing scrubs cold segments on a replica that writes no backups.
- Incremental backups and restarts for the `memory` engine.
