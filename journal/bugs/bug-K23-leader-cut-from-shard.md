# K23: a coordinator leader that was cut from one shard stopped publication

**Found by** a review of the first release: publication stood although the followers reached the shard.

**Cause.** Raft saw a healthy leader.

**Fix.** The leader hands over to a follower that hears from the shard. See leadership-handover.md.

**Test.** `leader-cut-from-shard` in `test/faults/testdata/coordinator-handover.yaml`.
