# K303: a PostgreSQL adapter with a small disk fails fast backups at its history budget

- **Found by** an independent tester (a model). The fix of K283 caused it.
- **How it showed.** With a shard of 144 MiB and a disk of 50 MB, 52 backups failed in 60 s as "too slow for history_budget".
- **Cause.** A backup without spool space was cancelled whenever the replica paused, although a PostgreSQL snapshot does not delay collection.
- **Fix** (`internal/store/shard/spool.go`). The `postgres` engine never spools. On other engines, a backup without spool space still fails at a pause of any cause.
- **Test.** `TestPostgresBackupNeedsNoSpoolSpaceAtTheBudget`.
- **Cost.** None.
