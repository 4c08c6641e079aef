# K319: a snapshot of the `postgres` engine pauses a replica below the published generation

- **Found by** reading the code for a lead. It was not shown on real processes.
- **How it shows.** A replica that is behind its sibling and at `history_budget` stops applying while it has a backup or transfer open. If the sibling then fails, reads of the published generation fail.
- **Cause.** `isOverBudget` lets such a replica go on unless `HasOpenSnapshot` holds. That counted the snapshots of PostgreSQL, which do not delay collection.
- **Fix.** `HasOpenSnapshot` and spooling share `snapshotsDelayCollection`.
- **Test.** `TestPostgresSnapshotDoesNotCountAsDelayingCollection` in `internal/store/shard`.
- **Cost.** None.
