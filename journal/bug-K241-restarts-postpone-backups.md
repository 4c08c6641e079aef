# K241: a shard that restarts often is never backed up

- **Found by** an independent tester (a model) in a run with faults, and reproduced with a store host in a test.
- **How it showed.** A shard whose replicas all restarted or moved more often than the backup interval got no backup, and no alert. The archive was never trimmed, and a restore replayed all of it.
- **Cause.** The schedule began at the shard's start, and existed only in memory.
- **Fix** (`internal/store/shard/backups.go`). A new writer reads the modification time of the newest backup, or of the genesis record if there is none. A backup is also due one interval after it. Clock skew can only advance a backup, or leave it at the earlier schedule.
- **Test.** `TestRestartDoesNotPostponeAnOverdueBackup`.
- **Cost.** One more request when a replica becomes the writer. After an outage longer than the interval, a host backs up its changed shards in succession instead of spread over an interval.
