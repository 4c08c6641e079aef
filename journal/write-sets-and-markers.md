# Write sets and markers that cover what is stored

## Problem

A write set said what a stream will write, but reads used it for what the stream has stored. A marker said that the stream had everything of its source, without saying under which mapping.
[Nine bugs](bugs/bug-k1326-marker-vouches-for-more-than-its-source-read.md) followed, and the worst paired a cancelled contract with fresh usage.

## When a write set shrinks

| Option | Result |
|---|---|
| Capture declares the old and the new mapping, and narrows after its copy | Leaves every other producer with the bug |
| Never, until the stream is deleted | A moved table would fail with its former capture for good |
| **At the first marker after the declaration** | Chosen. A producer reports a marker only when its items are right, which includes the deletes |

The deletes of an unmapped table are writes too, and put its data back into the set. Capture therefore opens the stream once more after such a copy.

The first version kept the former set only in the coordinators' memory, until the narrowing was published. That was wrong after a restart, and for every older generation that a lease or a fallback reads (K1680, K1683).
The sequencer now puts it in the cut, with its last generation, which needs no state anywhere else.

## When a marker is discarded

A new column, or a second table in one group, leaves the write set as it is, so the producer has to say that its mapping has changed. A digest was chosen over a flag, because capture from Kafka gets it without comparing checkpoints, and a repeated call changes nothing.
A stream of `d64f3d93` has no digest. Adopting its first one missed an upgrade together with a new table (K1681), so that now discards the marker, unless the producer says that its mapping is unchanged.
Capture from PostgreSQL knows that from its checkpoint. After the upgrade of a capture from Kafka, reads of its data fail until its first marker.

Lowering the marker was not enough. A gateway keeps each stream's freshness, and an unknown lag also follows every failover, so it could not clear that on an unknown lag. `marker_epoch` tells the two apart.

**Cost.** After a restart with a changed mapping, reads with `max_staleness` of all the capture's tables fail until the copy is saved. Before, they succeeded, wrongly for the new table.

## A write outside the write set

| Option | Result |
|---|---|
| Refuse it | Breaks documented programs, and does nothing for undeclared sets |
| Widen, announce to all gateways, then append | Free in the steady state, but an append would need the coordinators, and wait up to `grant_window` for a gateway that is down |
| Count all streams above the last head that was read | Nearly every generation is above it, so unrelated bounded reads would never finish |
| **Publish only up to the head, and announce the last widening** | Chosen |

**Cost.** With a declared write set, each publication now waits for a read of the sequencer's head, as it already did for undeclared ones. That is one round trip and one read barrier more in the visibility of a write. It was not measured.
While the leader cannot read the head, it publishes nothing, and hands over to a member that can. Reads go on at the last publication.
The alternative, publishing with every lagging stream counted for all data, would fail every default read instead.
Two tests had asserted publication above the head for a declared set. They now assert it only for a stream that counts for all data.

## Moving a table between captures

A handover, in which the old capture skips the successor's items, has a race: the successor leaves out unchanged rows, and the old one can delete them between its check and its commit.
A refusal by the successor has none, because the old checkpoint stops covering the items in the commit that deletes them. A first listing shows whether any item is foreign or unmapped, and only then does capture ask for the other streams and list again.
