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

The design said that a backup sends the new segments. That was not built, for three reasons: compaction makes new segments of old data,
so 1% of changes can be 4% of the keys plus three times that in moved ones; a restore into another engine would need random reads of the
objects; and every change of the writer would force a full backup.

Instead an increment is an ordinary checkpoint of the keys that changed after its parent's generation. A restore reads the newest layer
first, and skips the keys that it has seen. The engine finds those keys by the newest generation of each segment and root. To find deleted
ones, it keeps one tombstone of a key until the backups have passed it, and records in the manifest what it has forgotten.

One chain would let one damaged object lose both retained backups. So there are two, and each increment covers two intervals.

## Documents

The disk engine holds whole values. A record id of the vector index does not outlast its process, so a small memory engine holds those, and a
start imports the shared documents again. One bit of the hash marks an owner's key, so that import reads no own document.

## Not built

- A damaged block restores its whole shard. Fetching the one key from a sibling would need a new call, and the block's other history.
- Nothing scrubs cold segments on a replica that writes no backups.
- A dropped vector's rows are never removed from the files.
