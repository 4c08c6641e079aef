# Splitting shards

**Decision.** A half is a filtered view of its initial shard. The log, the archive and the cluster file never change their shard count.
Each host divides its own shards, and until it has, an undivided shard counts as a replica of both halves.

## Problem

A shard moves whole, so a store could not grow past as many hosts as it had shards, or past shards of a host's size. The count was in
every log entry, cut, archive segment, checkpoint header and call between nodes.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| The log | It stays divided by the initial shards, and a host selects by key | Switching at a generation: entries are encoded before their cut, so every reader of the log, the archive and a restore would need both layouts, and leases would need the old shards for 75 s |
| Who filters | The host, which hashes each key once | The outbox: less traffic once the halves are on different hosts, but CPU for each subscriber on the one node that cannot be scaled |
| Who decides the switch | Each host, for itself | Halves as new replicas under the coordinator's rule for moves: it would track two layouts and their watermark, and a host with half of its shards divided would be in neither |
| Names | An index and a split count, with halves 2i and 2i + 1 | New numbers for the halves, as Kinesis has: no new fields, but a store of 24 shards would have shards 12 to 35 |
| The record | The placement, and the maximum of all reports and of the backup location | The cut: an outbox on old disks could lower it while hosts have only halves, so the maximum would be needed anyway |
| Filling a half | An export of the shard through the ordinary restore, once for each half | Dividing in place: the disk engine's index is seeded, so it must read everything too, and each engine would need the code |

## Why it is right

A shard (index, split count) names a fixed range of slots, and its content at a generation is a function of the log. So **any replica of any shard that
contains a key gives the same answer**, and no role needs to agree with another on the split count:

- A lookup or a walk names keys, and the host finds the shard. Page tokens and leases name no shard.
- A search names shards and their split count. The host answers only from shards with exactly those keys, and refuses otherwise.
- A host deletes a shard only when both halves are durable and have its generation. They have its history, because a restore carries that.
- Index rows and the graph's erasures are in every initial shard, whatever their key, and so go to both halves.

The rest is liveness. The coordinator expands each report to the highest split count, so publication and moves are unchanged. The shards on a host's disk
are its only state: those that no other contains serve, and the others are pending. Every crash therefore leaves a valid state, and no code recovers.

A backup of a shard is also one of its halves, because the checkpoint reader filters. A restore plans for the halves, each from the newest backup of itself or an
ancestor. An empty record in the location names the split count before the first backup that has it. That is how the outbox's trimming, a restore, and the empty
hosts of a restored cluster learn of it. An ancestor's backups are deleted once all its keys have two of their own that the archive reaches.

## Counterexamples that shaped it

- **One half lags on a divided host.** The halves then have different routes, so the gateway searches each alone, which the undivided sibling must refuse, although
  it is the only one with the generation. The gateway keeps the halves in one group while an undivided replica is awaited. Doing so for any undivided replica
  would let a host that returns from before the split hide the hosts to which the halves have moved.
- **A crash while the shard's directory is deleted** leaves an empty shard above two full halves. An empty shard is therefore replaced at once, which also serves new hosts.
- **A trimmed shard looks as useless as an empty one,** but the outbox also answers so when the archive is slow. It is divided like any other.
- **A repeated command** cannot tell a finished split from none. `--shard-count` makes it idempotent, and the call always has the count.

## Measurements

One run of `genpin-bench run --profile local --faults split` at `dd4d95b6`, with 4 million customers on a 32-core machine that ran nothing else. It took 279 s, and had no error and no violation.

| Period | Read p99, ms | p99.9, ms | Visibility p99, ms | Within 1.5 times normal |
|---|---|---|---|---|
| Before | 9.2 | 15.1 | 35 | |
| Features, 2 to 4 shards | 16.6 | 100 | 60 | **Missed** |
| Graph, 12 to 24 | 590 | 942 | 135 | **Missed** |
| Documents, 2 to 4 | 7.2 | 11.9 | 35 | Met |
| Afterwards | 6.4 | 9.5 | 38 | |

Most seconds had a p99 of 6 to 16 ms, and the misses come from a few bursts, the longest of 12 s. The run had 1.5 cores of steal time on average, and the next job on that machine almost none, so the
bursts may be the machine's. That is not shown. The other suspects are the halves' first backups, which follow their split at once, and freeing the divided shard's memory. Next: repeat it with steal time for each second.

The earlier runs were at 30,000 reads/s and 50,000 events/s but with 100,000 to 500,000 customers, on 32 cores that others kept at a load
above 100. The normal p99 was three times that of a quiet machine, so the ratios are only indicative. No run had an error or a violation.

| Split | Runs | p99 during it, ms | p99 before, ms | Time |
|---|---|---|---|---|
| Features, 2 shards | 1 | 22.8 | 21.5 | 10 s for 500,000 customers |
| Graph, 12 shards | 1 | 24.3 | 21.5 | |
| Documents, 2 shards, at half a core | 4 | 110, 41, 26, 36 | 21.5, 21, 21, 18 | 7 to 10 s for 100,000 |
| The same, one replica after the other | 1 | 80 | 41 | |
| The same at 8 MiB/s | 1 | 29 | 26 | |
| **The same at 200 µs a row** | 1 | 78 | 19 | About 45 s |

A half's rows join the host's shared vector index, where every search scans those that wait for a merge, and both replicas do that at once. In the two paced runs the median
second had a p99 of about 22 ms, against 27 to 35 ms without pacing, so the pacing was kept. It counts rows and not bytes, because own documents are in no index.
The 110 and the 78 come from one or two seconds at 140 to 210 ms. All three runs that lasted that long had them about 40 s after the load began, at different steps of the split. Their cause is unknown.

Not measured: the `disk` engine.

## Limits

- A host receives the whole log of each initial shard of which it holds a part, and the outbox still does the work of the initial count.
- A store adapter may name its data by the shard's number alone, so it is refused.
- Shards are never merged.
