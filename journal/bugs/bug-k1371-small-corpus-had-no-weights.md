# K1371: a small corpus never got its keyword weights

**Found** by a tester (a model) on real processes.

**How it shows.** With none of 20 documents on the host of shard 0, every word weighed 1 for ever.

**Cause.** The controller extrapolated the row count and the last write from its own shards.

**Fix.** Each host reports both for each shard, in the answer that the controller polls anyway. The controller extrapolates only for shards that have not reported, and removes no index on such an estimate.

**What remains.** Until the first weights are active, about a second after a small corpus is written, every word weighs 1.

**Cost.** About 20 bytes for each shard and index in each poll.

**Tests.** `TestRowsAreCountedOnceInEveryShard`, `TestIndexIsNotRemovedForAnEstimatedRowCount`.
