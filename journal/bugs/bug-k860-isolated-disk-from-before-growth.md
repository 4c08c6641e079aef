# K860: an isolated outbox node with a disk from before its set grew ends producers (open)

**Found by** the audit in a directed simulation. The founder of a set that had grown from one to three restarted with its first disk, cut off from the other nodes but not from clients.

**How it shows.** The node takes itself for the whole set. Its head check finds the archive ahead, and it answers appends with `HISTORY_MISMATCH`, which a producer does not retry. Nothing wrong is exposed, and the other two serve.

**Cause.** Its log and its stored view both say that it is alone, and no node that knows better answers.

**Not chosen.** A sole member could wait for a coordinator before it opens its log. Every single-node set would then show no status of its own while the coordinators are down. See [the design](../raft-membership.md#limits).

**Test.** `TestIsolatedDiskFromBeforeTheGroupGrewExposesNothing` covers the safety and the remedy, not the error.
