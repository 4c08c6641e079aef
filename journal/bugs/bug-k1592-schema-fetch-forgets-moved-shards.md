# K1592: after a failover of the coordinators, a gateway asks only its cluster file's hosts for a schema

- **Found by** a model that ran `TestRollingUpgradeUnderLoad` beside busy threads. After every shard had moved to new hosts, a read failed with "no store replica returned the schema", and "connection refused".
- **Cause.** A new leader's route table is empty until the hosts report. The router keeps a shard's earlier routes then, but the schema fetcher replaced its table. That left it the hosts of the cluster file, which had been drained and stopped. That run's logs were not kept, so its failover is inferred: no other path asks no running host.
- **Fix.** The fetcher keeps the routes of each shard that a table does not mention, as the coordinators do.
- **Cost.** One pass over the routes at each of their changes.
- **Test.** `TestSchemaIsFetchedFromAMovedShardAfterAFailover` fails without the fix, with the same error.
- **Not changed.** A loop that a gateway starts in that moment also gets only the newest table. A merged one would list hosts that the coordinator does not hear, which can fail the gateway's health check.
