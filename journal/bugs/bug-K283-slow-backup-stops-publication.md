# K283: a slow backup location pauses both replicas of a shard

- **Found by** an independent tester (a model), with an S3 server limited to 250 kB/s for each connection.
- **How it showed.** Both replicas reported `history full`, publication stopped, and reads with `max_staleness` failed.
- **Cause.** A backup held its snapshot, which delays collection, for as long as the upload made progress. The writer paused at `history_budget`, the role passed to the sibling, and that did the same.
- **Fix** (`internal/store/shard/spool.go`). Once the history has grown halfway to the budget, the unread chunks move to a local file and the snapshot closes. If the disk lacks the space, the backup fails when the replica pauses.
- **Rejected.** Cancelling the backup at the budget or with the role: none would complete over a slow link. Spooling every backup: it writes each shard to the local disk once more, and an adapter's disk may be far smaller than its shard.
- **Test.** `TestSlowUploadDoesNotPauseTheReplica`, and `internal/store/shard/spool_test.go`.
- **Cost.** A slow backup takes local disk space of up to one shard. On a host without that space it fails, where it used to pause the replica and complete.
