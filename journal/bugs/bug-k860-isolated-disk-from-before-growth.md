# K860: an isolated outbox node with a disk from before its set grew ended producers

**Found by** the audit in a directed simulation. The founder of a set that had grown from one to three restarted with its first disk, cut off from the other nodes but not from clients.

**How it shows.** The node takes itself for the whole set. Its head check finds the archive ahead, and it answers appends with `HISTORY_MISMATCH`, which a producer does not retry. Nothing wrong is exposed, and the other two serve.

**Cause.** Its log and its stored view both say that it is alone, and no node that knows better answers.

**Fix.** A sole member that no other node has called answers `OUTBOX_UNAVAILABLE` with the same cause, and the producer fails over. If the coordinators are down and its disk really is wrong, a producer
retries until they are back. Status and the log name the cause as before. A first version applied to sets of any size, and so delayed every refusal of old disks; several members that agree are believed, as before.

**Not chosen.** A sole member could wait for a coordinator before it opens its log. Every single-node set would then show no status of its own while the coordinators are down. See [the design](../raft-membership.md#limits).

**Test.** `TestIsolatedDiskFromBeforeTheGroupGrewExposesNothing` covers the safety and the remedy, and `TestIsolatedDiskFromBeforeTheGroupGrewLetsProducersFailOver` the error.
