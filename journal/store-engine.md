# Store engine: memory-resident against Pebble

**Decision.** The memory engine is the default. Pebble stays as `engine: pebble`, for a shard that does not fit in memory.
Both implement `mvcc.Engine` and pass `mvcctest.Run`.

## Problem

All three stores are a map (key, subkey) -> bytes with 75 s of history. One customer read makes several lookups in sequence,
a hot key has thousands of versions inside one lease, a graph key may have 100,000 edges, and memory may be 1.5 times the raw
size at most. Prototypes had put Pebble and a pointer-free table 30 to 50 times apart, but had neither ordered subkeys nor
sublinear history, so both engines were built in full.

## Method

`go test ./internal/store/mvcc -run xx -bench NAME -keys N [-pebble-cache-bytes N]`, on a 32-core Zen 5 virtual machine that other
jobs shared (load average 5 to 30). Cells give the lowest and highest of three runs unless they say "one run". Reads are timed one by
one in a closed loop, so these are service times, with the cost of reading the clock. The benchmarks check that rows exist; the
conformance suite checks their contents. Raw size is key + subkey + value, summed over versions.

A point read is three dependent cache misses: index bucket, record, value. It takes 1.0 µs cold and 0.22 µs cached, so a miss with its
page walk costs about 270 ns here. That is the roofline of a lone lookup; only overlapping several lookups would lower it.

## The two engines

500,000 feature keys of 4 × 205 B plus 3.75 million versions of history (1.3 GB), beside a writer paced at 50,000 updates/s
that also collects. Mean µs, with p99 in parentheses. The Pebble runs had `GOMAXPROCS=4` and `GOGC=40`, and were not alternated with
the memory runs.

| Read | Memory | Pebble, 2 GB cache | Pebble, 128 MB cache, files evicted |
|---|---|---|---|
| one group, uniform | 1.0–1.1 (1.6) | 28–42 (100–263) | 133–324 (682–776) |
| one group, Zipf 0.99 | 0.85–0.95 (1.7–1.9) | 25–39 (157–235) | 119–156 (798–994) |
| all four groups, uniform | 1.3–1.5 (2.1–2.3) | 71–75 (333–387) | 669–815 (1,584–4,914) |
| all four groups, Zipf | 1.9–2.2 (4.7–5.0) | 55–61 (230–296) | 380–396 (1,674–2,255) |
| all four groups, Zipf, 30 s back | 3.1–3.7 (7.9–9.1) | 94–111 (438–488) | 451–727 (1,871–2,801) |
| one group of the 10 hottest keys, 30 s back | 0.47–0.49 (0.9) | 11–13 (56–110) | 12–17 (129–158) |
| all four groups, Zipf, writer unpaced | 2.4–2.6 (5.6–5.7) | 57–80 (182–427) | 478–575 (2,475–3,870) |
| update while history fills, uniform / Zipf (one run) | 1.2 / 1.3 | 28 / 25 | 40 / 31 (before eviction) |

- Pebble needs over 20 µs an update, so it cannot sustain 50,000 updates/s on one shard, and its reads were measured beside fewer
  writes. `Apply` must read the newest version, for the backfill rule and the statistics.
- The last column approximates data larger than memory: the cache is a tenth of the data, and a loop dropped the table files from
  the page cache (`POSIX_FADV_DONTNEED`) about ten times a second. No memory limit was imposed, and the host may still have cached
  the disk. The memory engine has no result in that case: it swaps or is killed.
- The memory engine does not slow down with size: at 10 million keys, one group takes 1.0 µs and all four 1.2 µs.
- Its p99.99 is 40 to 100 µs, and 59 to 153 µs beside an unpaced writer. Reads of ten cached keys that are hardly ever written have
  23 to 30 µs, so part of that is the machine.

| Memory engine, 3 million keys | Bytes a key | Allocated / raw | Load, ns a mutation | Export, s | Import, s |
|---|---|---|---|---|---|
| features, 4 × 205 B | 980 | 1.09 | 333–463 | 1.6 | 2.5–2.9 |
| graph, 30 B and 1.5 edges, all nodes loaded first | 108 | 1.20 | 413–517 | 0.7–0.8 | 1.3–1.5 |
| nodes only, 13 B key and 30 B | 74 | **1.73** | 439–453 | 0.6 | 1.1–1.4 |
| documents, 0.5–10 KB (300,000) | 5,321 | 1.01 | 927–3,636 | 0.3 | 0.3–1.1 |

Pebble, 1 million feature keys and a 128 MB cache (one run): 852 B a key on disk, 80 MB resident after a load in key order, 3.7 µs a
mutation, export 3.6 s, import 4.1 s. Exporting and importing into a second engine in the same process took it to 670 MB resident:
without cgo Pebble's cache is on the Go heap, so plan for two to three times `CacheBytes`.

Steady updates, 1 million keys, ten history windows of half as many updates as keys (one run; uniform / Zipf). The ratio after five
windows was within 0.005 of that after ten in every case, so memory is flat.

| Shape | Apply, ns | Collect, ns | Allocated / raw |
|---|---|---|---|
| features | 1,090 / 1,195 | 1,149 / 1,278 | 1.18 / 1.13 |
| graph | 795 / 892 | 637 / 707 | 1.38 / 1.43 |
| nodes only | 879 / 964 | 676 / 747 | **1.60 / 1.69** |
| documents | 1,217 / 1,302 | 1,039 / 1,078 | 1.09 / 1.07 |

A key with 200,000 edges: 0.75–1.2 µs an insert in random order, 74–97 ns a scanned edge. An empty engine holds 0.4 MB.

**Misses.** Keys with only a 30-byte value exceed 1.5 times raw: 12 B of index, 12 B of headers, and rounding and unused chunk space
are too much beside 43 B. Feature updates run at 0.85–0.9 million a second, and at 0.4–0.45 million with their collection, against
an aim of 1 million. Importing 3 million feature keys (2.9 GB) takes up to 2.9 s against an aim of 2.

## Design of the memory engine

The alternatives in this list were rejected by reasoning, not built.

- **One B+ tree per key, ordered by (subkey, generation descending).** It serves wide keys and long histories alike, and for most
  keys it is a single leaf inside the key's record. Nodes are exactly as large as their contents and are copied on write. Values over
  63 B have their own block and never move.
- **A coalescing allocator, not size classes.** Records grow in step (all nodes, then all edges), which would strand every freed
  block in a class that nothing requests again.
- **256 striped locks, not epochs.** The writer builds outside the lock and holds it for one store; a scan or export releases it every
  256 versions or 64 KiB. Freeing after the unlock is safe with no deferred reclamation. One value is always copied under one
  acquisition, so a 2 MiB document holds its stripe for that long.
- **Index buckets sorted by hash, with a random seed per engine.** A resize covers 1/256 of the keys and reads no record, and an export
  resumes across it. With a fixed seed, importing in hash order into a growing table would cluster.
- **A FIFO queue of superseded versions**, so collection never walks the keys.
- **Tombstones are kept until the floor reaches a backfill's end**, not merely until it ends. Otherwise a checkpoint that began inside
  the backfill could lose a tombstone and replay later chunks without it (`ExportOutlivesBackfill`).

## Optimizations, each against the version before it

Alternated, three runs each; 500,000 keys for reads and 1 million for export and import. The first version is b0c3839, and all
changes are in 91836c3.

| Change | Measure | Before | After |
|---|---|---|---|
| Prefetch a whole record or node | Zipf scan 30 s back, µs | 5.8–6.9 | 4.9–6.1 |
| Prefetch a scan's values, copy them last | uniform scan, µs | 2.0–2.4 | 1.5–1.8 |
| Prefetch ahead of an export | feature export, s | 0.93–0.97 | 0.49–0.66 |
| Fault in new chunks from four goroutines | feature import, s | 1.2–3.3 | 0.71–1.1 |
| Compare the first 8 subkey bytes inline | Zipf scan 30 s back, µs | 4.9–5.7 | 3.5–4.4 |
| Nodes of 192 B instead of 384 (rejected) | Zipf scan, µs | 2.4–2.9 | 2.9–3.5 |
| Nodes of 768 B instead of 384 | Zipf scan, µs | 2.4–2.9 | 2.1–2.4 |
| Nodes of 1,536 B instead of 768 (rejected) | Zipf scan, µs | 2.2–2.5 | 2.3–2.6 |
| Spin before blocking on a stripe | Zipf scan p99, writer unpaced, µs | 8.4–12.4 | 5.4–5.9 |
| | hottest keys p99.99, µs | 191–202 | 48–149 |

Wrong guesses:

- The first import of 3 million feature keys took 14 s. The profile blamed the allocator's header writes, but those were first
  touches of huge pages, at about 4 s a GB. The cost varies several times between runs, probably with whether the host already backs
  the memory, so the final import times above are partly a warmer machine.
- Small nodes were expected to win, since a node is searched linearly and copied on every write. A level of the tree costs a cache
  miss, which outweighs both: updates took 1.0–1.1 µs at 384 B and at 768 B.

Not tried: a batched `Apply` or `Get` that prefetches the index buckets of later keys. It is the largest remaining gain for updates.
[A later entry](graph-memory.md) built it.

## Checks

The property test ran once with 1,200 seeds on the memory engine, also with 48-byte nodes and a 5-bit hash; the suite keeps 12.
Six bugs were inserted on purpose, and the suite caught each: dropping retained tombstones, ignoring an open export, an inclusive
backfill bound, no writer lock, no floor check after a read, and an export floor off by one. The race detector does not see arena
memory, so the concurrent test compares every read with the model.

## A slow second whenever the arena grew

`local` had a second with a p99 of 18 to 31 ms about 30 s into every run. **Wrong guesses:** the first checkpoints and backups (none fell in the run), and the cleanup of history (which begins later).
A profile of all CPUs, split by second, showed the kernel clearing pages for both replicas of one store in exactly the slow seconds: 100 to 250 ms of CPU each.

A new chunk is an eighth of the arena, and four goroutines faulted all of it in at once. The shards of a host have equal sizes and replicas are deterministic, so all grew together, and no hedge could help.
Such a host has two processors. Now each allocation keeps 4 MiB faulted in ahead of itself, which also saves up to an eighth of the resident memory.
