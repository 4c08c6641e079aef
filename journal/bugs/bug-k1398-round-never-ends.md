# K1398, K1399: a round of erasure never ends on the disk engine

An independent tester (a model) found both on real processes, without a fault. One shard then stopped erasure for the whole cluster.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| K1398 | An idle shard with a node of 200 edges compacted two segments alternately, for ever | Moving a leaf replaces its root in another segment. That counted as a replacement at the last written generation, which is below the round's | A compaction's garbage counts from above the floor, because only a later write can replace its values |
| K1399 | After a vector's drop during a round, the document hosts finished no round | A segment without the new filter held the round back, but was due only for a round after the drop | `segment.getErasedGeneration` decides both |

**Cost.** A drop during a round makes that round rewrite all segments of the document shards, instead of the next one.

**Test.** `TestRoundsOfAnIdleEngineEnd`.
