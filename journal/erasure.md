# Erasure

**Decision.** A host expands an erasure to plain deletes before it commits. Deleted values leave the files in rounds, each named by one
replicated generation. `go doc ./internal/erasure` has the protocol.

## Problem

A deleted subscriber's values were in the logs 14 minutes later, and in an idle cluster for ever: a Raft log was trimmed only at a snapshot, which took 10,000 entries;
the newest segment of each log and of the archive always stayed; and a checkpoint was written only if something had changed. Deleting an entity took one event
for each row, and nobody knew the edges and keys that lead to it.

## Finding an entity's rows

| Option | Verdict |
|---|---|
| Each engine applies the erasure | Three implementations, and one for every adapter. A replay of the commit log would scan again |
| Hide the rows at read time, and delete them later | Every read would pay, and the marker has the id |
| An index by target | It doubles the graph for a rare event |
| The command lists the rows, and appends deletes | Not atomic: an edge can arrive in between |
| **The host expands it through `storekit.Backend`** | Chosen. It is written once, and PostgreSQL and the adapters needed no change |

A graph shard must be scanned, and at first the log waited for that. Now the call has the hosts scan beforehand, and follow the commits for those ids. That is only
a cache: a host without it scans as before. With 3.5 million graph rows in `genpin up`, on a shared machine, three runs each:

| | The call, s | Longest time from an append to its read, ms |
|---|---|---|
| No erasure | | 43, 36, 31 |
| The event alone | | 497, 515, 435 |
| `Erase` | 2.7, 2.4, 2.7 | 34, 33, 37 |

Both grow with the graph, and the `disk` engine reads its whole shard. That was not measured.

A bare event (K1039) could be prepared in the same way, but was not. The outbox starts a stream's requests in order, so each erasure would wait for a scan of its own, five times as long
as the hold, where a host now scans once for all in a batch. A producer with one erasure a second would fall behind for good, and a followed stream would fail reads.

Two counterexamples:

- **A backfill brings the entity back.** The backfill rule protects only rows that have a tombstone, and an erasure has none for a row that is not there yet. The outbox's own backfill of reverse
  edges would have done that too. A tombstone for the whole key cannot be read through `Lookup`, and a split would drop it. So digests of the erased ids were put in the shard's control, which every checkpoint carries. That had no [bound](#bounds).
- **An edge and its erasure in one generation** left the reverse edge, because the feed appends reverse mutations after all others. The audit's model found that, but only in the one scenario with reverse hops, which
  I had not run before landing. Repeating the erasure among the reverse mutations does not work: an entry has no order across shards. The feed now reverses such a put as a delete.

## Bounds

The list of digests in the control grew with each erasure, and was copied into commits and checkpoint headers until the hosts exited (K1374, K1375).

| Option | Verdict |
|---|---|
| The outbox limits the erasures of one backfill | It refuses an erasure whose right answer is known, and a backfill can be open for days |
| Keep the erasure as a tombstone | Engines keep those during a backfill and collect them afterwards, for free. But `Lookup` cannot show one, so a restarted host would scan its whole shard, after a single erasure |
| **A row for each digest, under one key** | Chosen. Every backend can store and look it up. Splits give the key to both halves, and listings leave it out |
| The same, deleted gradually after the backfill | No pause at its end. But replicas would differ, and an idle store has no generations to do it in |

The pause at the end of a backfill was 0.4 s for 250,000 exclusions in a shard, and 5.2 s for 2.25 million.

One entity's deletes can exceed any record (K1376). Spreading them over generations would show a part of the erasure, and `Backend.Commit` is atomic for every adapter.
So the batch stays whole in memory, and only the log and the SQL statements divide it.

## Removing values from files

| Option | Verdict |
|---|---|
| Each holder rewrites by the age of its files | An age does not survive a restart without a wall clock, so a node that restarts often would never erase, or always. The ages also add up along the chain of checkpoint, backup and archive |
| Encrypt each entity with its own key, and delete that | It covers an erased entity, but no replaced value, and puts decryption on the read path |
| Bound the existing intervals by the deadline | A cluster file with a long `checkpoint.interval` would be refused, and an idle cluster has no next checkpoint |
| **Rounds of one generation** | Chosen. A holder compares its files with a number, so one that returns knows what to do at once |

- **The clock** is the sum of the sequencer's monotonic time, recorded in a cut 32 times a deadline. It stands still while set 0 is down, so the age is then too low.
- **An idle cluster has rounds too,** and so backups. Skipping them would need to know that nothing was deleted, and the boundaries are entries themselves.
- **A boundary is a data entry.** A snapshot at any applied index was the first plan, but a log is trimmed only through a cut's offset, and in an idle partition the applied index is above that. Members take the snapshot
  when they apply the boundary, so one that replays it later gets the same.
- **Backups carry the generation in their name,** because the floor in their header says nothing of tombstones, whose keys are ids and phone numbers. They are removed only by ordinary retention.
- **The disk engine keeps tombstones for incremental backups,** and those would wait for the engine. A round therefore lets it forget them, and its backups are full ones.
- **A round that outlasted its interval was never recorded** at first, because the next one replaced it. An independent tester (a model) found that with a deadline of 40 s. Waiting for the open round would let
  one stopped host end erasure everywhere. So a holder finishes its round before it takes the newest, and the schedule also keeps the oldest unfinished one.
- **The alert** is at 80% of the deadline. Without a fault the age reaches a half, plus a sixth for the ordinary backups, plus two ticks.

`archive_retention` exists in no release, so no older cluster file has it. It is at most an eighth of the deadline, and a named snapshot at most a quarter.
Together they leave little margin. With a deletion just after one round and a snapshot just before the next, erasure took 61.6 s of a 64 s deadline in the simulation
(one run for each of `memory` and `disk`), and 55.5 to 58.6 s with the snapshot alone. Raise neither limit.

## Limits

- A value that was staged and never committed, or that a backfill has skipped, counts as deleted at the generation of its entry.
- An index definition is replaced by age, so status does not cover it. Its age starts again with the controller.
- Each round rewrites every checkpoint of the `memory` engine, and each segment of `disk` with a replaced value. Its effect on p99 was not measured.
