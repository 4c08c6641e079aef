# K1316, K1317, K1319: data of no shard outlives its erasure

Independent testers (models) found each on real processes: `genpin erase --wait` returned, and a running host still had the value.

| Bug | What stayed | Cause |
|---|---|---|
| K1316 | The commit log of a host that gave up its last shard while it was loading | The log was emptied only if it had been opened |
| K1317 | The files of a built-in engine, after a change to `postgres` | Nothing looked at them again |
| K1319 | The schema of a shard that moved away during an outage of the database | The deletion was tried once, after the shard had left the reports |
| K1319 | The schema of a shard that moved away from a host which then lost its directory | Only a file in that directory listed the schemas |

The common cause: only replicas were holders, so data that belonged to none was in no round and in no report.

**Fix.** A host reports an `erasure_obstacle` from its start, and from before a shard leaves its reports, until such data is gone. It repeats each failed step every second.
The `postgres` engine lists its schemas, and reports their shards, so that the coordinator releases them. A previous engine's files go once the new one serves all shards.
After a change from `postgres` or an adapter the host cannot reach the old data, and status says what to delete. A host that does not report is a holder until it is drained, even without shards.

Refusing a change of the engine was the other option, but clusters of `d64f3d93` may have made one already. Deleting every unknown schema at the start would be simpler, but it may be the only copy.

**Cost.** A host without shards that is stopped for good must be drained. The `postgres` engine makes two catalog queries at each start.

**Adapters** have no method that lists their shards, so the last case remained for them at first. Their host now copies its list to `CLUSTER/outbox/HISTORY/adapters/shards-NODE` in the backup location, and reads it at each start.
It reports an obstacle until it has. A new method would not have helped existing adapters, and opening every possible shard would create empty ones in their databases.
The copy follows a change by a second, or once the location is available, because a move must not wait for the location. A host that loses its directory in between still forgets that shard.

**Tests.** `TestRemovalOfTheLastShardRemovesALogThatWasNeverOpened`, `TestReleasedShardIsDeletedAfterAnOutage`, `TestHostWithAnEmptyDirectoryFindsItsSchemas`, `TestAdapterWithAnEmptyDirectoryDeletesAShardThatHasMovedAway`, `TestDataOfAPreviousEngineIsDeletedOrReported`,
`TestHostHoldsErasureBackUntilItReportsNoObstacleOrIsDrained`, and the simulation's `TestHostThatMissedTheMoveOfItsShardsHoldsErasureBack`.
