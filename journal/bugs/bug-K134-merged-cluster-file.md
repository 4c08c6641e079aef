# K134: after the documented merge into hosts no node starts

**Found by** an independent tester (a model): every node exited with `has no replica for shard 0`.

**Cause.** The cluster file had to list a host for each shard, although the placement overrides it. Unreleased code.

**Fix.** The check is left out for a store that has a host with `shards: []`. Otherwise it stays, because it catches a mistyped new cluster, and its error says what to add. The procedure now updates `shards`.

**Test.** `TestHostWithoutShardsMayHoldMovedOnes` in `internal/cluster`.

**Cost.** A new cluster with a spare host and an unlisted shard starts, and reports `no replica is reporting` for that shard.
