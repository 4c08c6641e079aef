# K1113: shards had only an empty backup for an hour after the initial load

**Found** on real machines: the first shards of each store wrote their backups at generation 4, while the cluster waited for its load.

**Cause.** An empty host's interval is six minutes, over which its shards' first backups are spread. The next ones were due an hour later, by the loaded host's interval. The archive had everything, so a restore was only slow.

**Fix.** The schedule begins again when the cluster opens.

**Test.** `TestBackupWithinTheInitialLoadDoesNotPostponeTheNext`.
