# K135: a postgres host exits once its shards entry names another shard

**Found by** an independent tester (a model): two hosts swapped their shards, the cluster file was brought up to date, and each exited at every start.

**Cause.** The schema's name followed the current cluster file, and an emptied schema kept its shard's identity. Unreleased code.

**Fix.** The host records in its directory which shard, if any, has the unsuffixed schema. For a host that has also lost its directory, an empty schema of the same cluster takes the new identity. Always suffixing would have abandoned the schema name that the first release documents.

**Test.** `TestHostKeepsMovedShardsAcrossRestarts` and `TestEmptiedSchemaTakesAnotherShard` in `internal/store/postgres`.

**Cost.** One new file in the directory of a `postgres` or adapter host.
