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
ones, it keeps one tombstone of a key until the backups have passed it, and records in the manifest what it has forgotten.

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

## Measurements

One run of `local-disk` for 80 s, on a quiet 32-core machine whose one disk also held the outbox and the backup location.

| | Result | Target |
|---|---|---|
| Violations | 0 | 0 |
| The first 22 s, after 10 s of warm-up | 21,290 errors in the run, a p99 of up to 1 s or more in each second, visibility p99 6 s | **Missed** |
| The other 58 s | p99 of 8 to 15 ms in most seconds, typically 11; one of 101 | 10 ms: **missed** |
| CPU | 441 µs a read; the document host took 4.0 cores, the graph 3.1, features 1.9 | |
| Peak disk ÷ (live + history) | 1.18 | 1.5 |
| Resident memory | Features 1.2 GiB, documents 1.6, graph 2.6 | |
| Loading the data at a restart, three hosts at once | 0.7, 1.0 and 4.9 s, without catching up | 5 s |
| Initial load | 220 s | |

Smaller runs on a shared machine:

- With 1.5M customers and 10,000 reads/s, the graph host read 15,000 blocks a second and the feature host 8,000. That is about 70,000 at the full rates, which is the lower end
  of what the disk gives. In the first seconds the gateway's empty document cache added 27,000, and the graph was still applying and compacting its load.
  That is the likely cause of the bad start above, and is not proven. The slowest restart was the document host's, 2.6 s against 0.7 and 1.1, because it rebuilds its vector index.
- All cached, 300,000 customers at 10,000 reads/s, two alternated runs: 419 and 443 µs a read against 380 and 433 for `memory`. The feature and graph hosts took 0.75
  cores against 0.55. The p99 was noise (27 and 2.5 ms against 5.8 and 6.1). That does not justify replacing `memory`.
- `BenchmarkDiskEngine`, 600,000 keys: an index of 21.7 B a key, so 115 B a customer and at most 22 B an own document; files 1.23 times the data under uniform updates;
  2.1 µs a cached scan, 3 µs an update and 13 µs more in its flush; 0.12 µs a key at a restart.
- A backup after 1% of the keys have changed is below 2.5% of a full one (`TestBackupHasOnlyTheChangesAndRestores`).

Not measured: 10 minutes, uniform keys, the slope of whole processes' memory, and a document host's memory for each shared document.
The graph host's 2.6 GiB is 1.1 more than its index, cache and heap explain. The buffers of 2,048 waiting batches are a suspect.

Wrong guesses:

- The index's mappings were rounded up to huge pages, which made 39 B a key of 23 at 3.5M keys in a shard. The table's own counter did not show it.
- Closing an engine removed its blocks from the cache in the table's order. That crowded the shrinking table, and took 8 s for 600,000 keys. They are now left to eviction.
- An export listed all keys before its first chunk, which for a large shard would outlast a peer's timeout of 3 s.

Next, by the profile: starting reads (`io_uring_enter`) is 20% of the graph host and 15% of the feature host, and scheduling about as much. A walk makes one call for each
hop, so joining the walks of several batches would save both. The graph's initial load makes many small segments and merges them again, at 400,000 mutations a second.

## Not built

- A damaged block restores its whole shard. Fetching the one key from a sibling would need a new call, and the block's other history.
- Nothing scrubs cold segments on a replica that writes no backups.
- Shard splits. A half can be built from `Export`, filtered by key. The index's hash is seeded for each replica, so segments cannot be divided without reading them.
- Incremental backups and restarts for the `memory` engine.
