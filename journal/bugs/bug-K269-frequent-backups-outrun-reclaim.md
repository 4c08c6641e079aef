# K269: frequent backups outrun the freeing of removed ones

- **Found by** an independent tester (a model), as a lead: a location got `ENOSPC` while its files were small.
- **How it showed.** With `checkpoint.interval: 10s` and backups of 57 MiB, the host held 503 MiB of removed backups open.
- **Cause.** `internal/reclaim` frees its backlog in 10 s, so above 40 MiB/s the backlog is 10 s of removals.
- **Fix.** A shard's next backup first frees what remains of its removed ones. The same run peaks at 57 MiB.
- **Test.** `TestRemovedBackupIsFreedBeforeTheNextIsWritten`.
- **Cost.** At such rates, a file system mounted with `discard` can [delay commits](../disk-interference.md) again; this was not measured. At the default interval nothing remains to be freed.
