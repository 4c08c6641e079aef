# K32: a skipped scenario left a shard down

**Found by** CI: `TestPostgresFeatureStore` with seed 2241446063 waited 3 minutes for a publication.

**Cause.** The test's interpreter, not the product. `corrupt-shard` killed both feature replicas, found that they keep their data in PostgreSQL, and ended there.
Nodes are restarted only after every scenario of the round has ended, and `outbox-failover` beside it waited for a publication, which needs that shard.

**Fix.** No scenario ends midway. One that changes files selects only among nodes that have them, and one that names only replicas in PostgreSQL is skipped before its first step.
So the test now runs its disk scenarios on the graph and document stores, where it used to drop those that selected a feature replica. A failing test also prints its seed and cause before its log (`internal/testlog`).

**Tests.** `TestScenarioWithoutDataFilesRunsNoStep`, `TestFileScenariosAvoidReplicasInPostgres`.

**Not built.** Restarting the skipped scenario's nodes: it would have to undo every other kind of fault too. Disk faults inside PostgreSQL are still not part of the schedules.

**Cost.** None.
