# K241: a shard that restarts often is never backed up

- **Found by** an independent tester (a model) in a run with faults, and reproduced with a store host in a test.
- **How it showed.** A shard whose replicas all restarted or moved more often than the backup interval got no backup, and no alert. The archive was never trimmed, and a restore replayed all of it.
- **Cause.** The schedule began at the shard's start, and existed only in memory.
- **Fix** (`internal/store/shard/backups.go`). A new writer estimates the age of the newest backup from the number of segments that set 0 has archived since, and a backup is also due once that age reaches the interval. Time without writes does not count, and adds nothing to a replay.
- **Tried and failed.** The backup's modification time: servers must not read the wall clock (`TestServersDoNotReadTheWallClock`).
- **Test.** `TestRestartDoesNotPostponeAnOverdueBackup`.
- **Cost.** One listing of the archive when a replica becomes the writer. A host backs up its overdue shards in succession instead of spread over an interval.
