# K136: a postgres or adapter host that restarts during a move forgets the shard

**Found by** an independent tester (a model): leased reads failed until the new hosts had restored from a backup.

**Cause.** Such a host listed no stored shards, and directives name only the shards that a host is to hold. Unreleased code.

**Fix.** The host records its shards in the file of K135.

**Test.** `TestHostKeepsMovedShardsAcrossRestarts` in `internal/store/postgres`.

**Cost.** One small synced write when a shard is added or removed.
