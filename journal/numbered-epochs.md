# Numbered epochs

## Problem

A sequencer that starts without a serving majority cannot tell an old disk from the right one. It continued unless
contrary evidence arrived before a timeout, and then used generation numbers again. So every component detected forks by
itself, through lists of the sequencer's Raft terms: replicas, coordinators, gateways, two caches, three tokens, the
archiver, the backup writers and the restore. At least 42 bugs concerned this, and K74, K231, K350, K366, K388 and K467
were still open. K467 showed the pattern: a session token had no term, so a session silently read an older value.

## Decision

**A generation number has one content.** The comment of package `lineage` and `sequencer.HeadCheck` have the protocol.

1. After a cold start the sequencer waits for a coordinator's report and for one member's read of the marked backup
   location. No timeout replaces either.
2. That member claims `epochs/N` by a conditional write. The first cut is empty, and jumps into epoch N.
3. The list of jumps, the lineage, travels like the schema: in the cuts that change a store's control. Replicas and
   adapters already store that, so no engine changed.
4. Every comparison is `Lineage.HasSkipped`, or a comparison of two numbers.
5. The coordinators record a generation in the sequencer's log before they propose it, and resume there.

An abstract model of 1, 2 and 4 passed 489,464 states with three cold starts, two rollbacks, missing mounts and late
uploads. It fails without the marker, the archive comparison, external epoch numbers or ancestry.

## Where the implementation differs from that model

**An epoch begins at a random offset.** The model never rolls the backup location back. K467's reproduction does, and so
does a snapshot of a machine that has the location on its own disk. The claim is then lost, and N is used twice. With
numbers from N·2⁴⁰ the session would still have read backwards. The first generation is N·2⁴⁰ plus a random number below
2³⁹, so two branches overlap with a probability of their lengths over 2³⁹: 10⁻⁵ for a day at the default cut interval.
Offsets from the wall clock would also have kept the branches in order, but a machine snapshot rolls the clock back.
The price is that an undone rollback can continue at lower numbers. A gateway therefore forgets its publications when
a confirmed generation is one that its lineage has skipped. It keeps its caches.

**Evidence blocks only if it is above the head.** The model requires the archive's newest generation in the log. A late
upload of a tail that an earlier start has discarded would then refuse the right disks at every later start.

**The jump is eager.** A lazy jump, with the first append, keeps the undo of an undetectable rollback possible for longer.
But the result of the check is then only in one leader's memory, and a gateway that knows a discarded epoch fails until
something is written, which is K350 again.

**Every set's archive counts,** and the partitions of set 0 are compared with the head before the claim. Otherwise the
empty cut could be archived from disks that are then refused, and the right ones would be behind the archive.

## Resuming the coordinators (K74)

| Option | Steady cost | After their cold start |
|---|---|---|
| Wait until every shard has the head | None | One shard that is down stops all reads. This was the first rule, and was withdrawn |
| Trust what running replicas remember | None | Can publish backwards |
| Record only while publication stalls | None | Needs a handshake, a threshold and fencing, and misses a shard that fails with the coordinators |
| Record in parallel with the proposal | One commit | A read at the proposed generation would wait for the outbox, and a successor announces a committed record anyway |
| **Record, then propose** | One commit, in series | Resumes at once, also after a power loss in which a shard is lost |

The last also removed the provisional records and the hold of an unknown span. Publication now needs set 0. Without it
there are no new generations either, so only those in flight wait. The median from an append to its session's read was
7.8, 7.5 and 8.1 ms before, and 9.7, 8.2 and 11.8 ms after, in alternating runs of 250 writes on one machine with a load
average above 50. Between sites it adds a round trip to visibility,
and nothing to a read. Below format version 4 nothing is recorded, and the first option applies.

## What assumed consecutive numbers

| Place | Finding |
|---|---|
| The tail of cuts, the index in the sequencer's log, retained cuts, the search for a receipt, the feed's loads | Count through the lineage now |
| A host's merge of several sets | A response that jumps says "no mutations" for the skipped numbers. Merged with another set's discarded slices, it would have applied a part of a transaction. The response carries the lineage, and the inbox compares all queues |
| A shard that is ahead of the others of its subscription | It skipped what it had, and would have applied the new epoch to discarded data. Same check |
| `first_generation - 1` of a span, `published + 1` | Right, because the first cut of an epoch takes nothing else |
| Version tags of the memory engine, Pebble, PostgreSQL's `bigint` | Hold 63 bits. A tag in memory has 6 bytes after the first cold start, instead of 2 to 4 |
| The vector index's 32-bit row summaries | Saturate, so they filter less until the next merge. The record decides visibility |
| A host's wait for an arriving generation, the merging of followers, the window of a span | Treat the jump as a large distance once, which costs a retry or a wait |
| Lag in `genpin status` and on the status page | Shown only within an epoch |
| The benchmark's checker | Tried every number of a range after a mismatch |
| JSON | 64-bit integers are strings. Metrics and JavaScript are exact below epoch 8,192 |
| The clients' sessions | Kept only the highest token, so a receipt of the new epoch hid a discarded one. They keep each token that is not within 2²⁴ of a later one, until a read has checked it |

## Tests

`test/simulation/rollback_test.go` has the scenarios, and `TestRandomRollbacks` mixes them; 40 of its seeds passed. Each of
six mutations fails at least one: no random offset, no session check, no check of a replica's reads, no recorded bound, no
comparison in the inbox, and no check of a backup.

## Limits

Rolling every disk back to a state that has everything archived is indistinguishable from a power loss. The unarchived
tail is lost, and its tokens are refused.

**Disks of format version 3** continue without an epoch, because `1f8b8a7` needs consecutive numbers. At first the raise
did not jump either. A rollback to disks from before the upgrade then reused every number up to the first cold start of
the upgraded cluster, however much later it happened. Now the raise begins epoch 1, at a random offset, and stamps the
schema. It needs no claim and so no backup location, since such a cluster has no other epoch. Only the generations between
a cold start at version 3 and the next raise can repeat numbers. That needs a rollback which the archive, the coordinators
and the reporting replicas do not show, and it misleads only what saw those numbers on the discarded branch.

**K720** closed that for every cluster that this release runs alone. Before its first cut after a cold start at version 3, the
sequencer polls the nodes, and makes that cut the raise unless one answers with the old release.

| Option | Why not |
|---|---|
| Always wait for the raise | A power loss during an upgrade, or the upgrade of an outbox of one node, would stop all appends |
| Wait while a node is silent and none is outdated | An upgrade with all nodes stopped would serve nothing if one machine is dead |
| **Raise unless an outdated node answers** | Kept. An outdated node that starts late is refused until it is upgraded, which loses nothing |

While an old node runs, the cluster has that release's behavior. No change of ours can end that, since the old node may lead.

**K663.** The first member that could read a marked location decided. If that was an old copy, old disks passed although
the other members saw the right archive. Now the others are asked too, once, after the claim, and the newest archived
generation counts. A member that hangs delays the start by the timeout of 10 s. Requiring a majority instead would stop a
cluster in which one node has the mount, and would still pass two old copies.
