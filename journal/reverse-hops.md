# Reverse hops

**Problem.** A walk from a device to its customer needs the edges by their target, which is on another shard. The outbox writes blind, and
a type can be declared when it already has millions of edges, entries in flight, staged parts and an open backfill.

## Where the reverse mutation is derived

| Option | Verdict |
|---|---|
| At ingest, with a barrier before the backfill | Rejected. An entry is validated under a schema that may be older than that of its generation, by hours if it is staged. The barrier would have to track every partition's parts |
| At ingest, for every edge | Rejected. It doubles the graph for those who need none, and older edges still need a backfill |
| No stored rows: ask every shard | Rejected. It needs an index by target in every engine and adapter, and a hop costs as many queries as there are shards |
| **In the feed, which splits a generation by shard** | Chosen. The cut fixes the schema, so no barrier is needed. The archive gets the same lists, so replays and restores need no change |

A reverse mutation is in the same generation, set and kind of list as its original, in the same order. The append path is unchanged, and the
feed pays one comparison for each generation while no type is reversible.

## Older edges

They are copied by an ordinary backfill of the graph store, which the outbox runs itself from the replicas' checkpoints. The stores' rule for backfills
already resolves concurrent deletes. The cut that finishes it sets `complete_generation` in the schema, so whether a read is refused depends only on its generation.
A restore ends an open backfill, and the restored cluster begins another, because the schema still says that one is due.

- **Sequence numbers were the first plan for its chunks,** and are wrong with two leaders: the loser's chunk would be acknowledged as a duplicate.
  Every chunk is valid in any order, so each takes the next number under the partition's lock. The resume position counts complete shards.
- **A backfill that began before the declaration gets no reverse mutations.** If a live event had deleted an edge in between, the store would skip
  the chunk's put but apply its reverse, for lack of a tombstone. The outbox's own backfill comes after it, and copies the outcome.
- **The reverse value begins with the generation of the edge.** Otherwise a backfilled edge would have another `edge_written_generation` in each direction.
  It also keeps a reversed mark from being counted and listed twice.
- **A caller could cancel that backfill at first.** Another began 250 ms later, so it gained nothing, and every call on it is now refused with the cause.
- In a cluster without any entry, a type is complete at once, so an initial load neither waits for a backfill nor is read twice.

`reversible_edge_types` is a list of its own. As a field of `edge_types` it would have made capture declare one type, and so refuse walks along all others.
A request names reversed hops by number and keeps the type's name, so write sets and `SOURCE_LAGGING` needed no change.

## Limits

- The gateway runs such a walk itself, with one round for each hop, because the store protocol's walk has no direction.
- A type cannot be made irreversible again, and the backfill occupies the graph store's only one.
- The sequencer's caps on a cut and on a backfill's history count an edge once, although a store gets it twice.
- A mark whose target id is a surrogate is found only from its source.
- A restore with `--keep-later-writes` skips the unarchived writes of one set. A backfill that ended after them is repeated,
  [without the chunks that followed them](bugs/bug-k1310-kept-writes-keep-decisions.md).
- After a failover of the outbox the current shard is copied again from its start, [once](bugs/bug-k1397-reverse-backfill-never-ends.md).
