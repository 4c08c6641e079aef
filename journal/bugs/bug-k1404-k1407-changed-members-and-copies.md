# K1404 to K1407: tools that missed a change of the cluster

**Found by** testers (models), on real processes.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| K1404 | After `member replace`, the members ignored sites that the file got later, and status called a fatal loss survivable | A committed view took only the addresses from the file | It also takes each site that the file sets | `TestSitesOfTheClusterFileTakePrecedence` |
| K1405 | `site rebuild` said that a site serves, although its hosts were drained | It compared their replicas with the placement, which had none | It refuses a drained host to which the file gives shards. Undoing the drain could add replicas that the operator has moved elsewhere | `TestDrainedHostWithShardsInTheFileIsRefused` |
| K1406 | A renewal skipped joined nodes | It went by the cluster file | It also renews the authority's other node certificates in the directory, with their hosts | `TestRenewalCoversJoinedNodes` |
| K1407 | A replay cluster's host ended the PostgreSQL sessions of the original's | It ended a schema's writers before it read whose that is | It reads that first | `TestOtherClusterEndsNoSession` |

**Cost.** Loading a PostgreSQL shard takes four more statements, and up to 1 s more if an abandoned writer has locked the whole table.

**Limit.** After that second, the schema's owner is unknown and the writers are ended as before. So a copy that starts while the original holds such a lock, as in a restore, still ends that session.
