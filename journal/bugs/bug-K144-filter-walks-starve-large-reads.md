# K144: long filter walks held every permit for large reads

**Found by** an independent tester (a model): while 8 walks over edges to missing nodes ran to their deadline, another client's searches with k=300 failed with `OVERLOADED`.

**Cause.** Edges to missing nodes did not count towards the limit of a filter walk, and a large read kept its permit until it ended.

**Fix.** Those edges count. That alone was not enough: the walks still took seconds to reach the limit, and 2 of 11 searches failed. So a large walk that has run for 20 ms while others are queued joins the queue between two rounds, and keeps its state. At most 32 walks and 128 MiB wait like that; beyond it, large reads are an ordinary overload.

**Test.** `TestEdgesToMissingNodesCountTowardsTheStepLimit`, `TestLongWalksTakeTurnsWithOtherReads`. The random simulation runs with time slices too.

**Cost.** A filter walk with over 500,000 edges, counting those to missing nodes, now gets `LIMIT_EXCEEDED`. K183 changed the order in which walks resume.
