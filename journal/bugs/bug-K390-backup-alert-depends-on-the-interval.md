# K390: `GenpinBackupsFailing` depended on the checkpoint interval

- **Found by** a developer (a model), from a lead, and confirmed with `promtool`.
- **How it showed.** With `checkpoint.interval: 24h`, a large host repeats a failed backup after 144 minutes, so the alert was off for most of an outage of the location.
  It also fired after a single failure that a success had followed.
- **Cause.** The rule counted failures in a fixed window of 30 minutes, and ignored successes. `increase` extrapolates one failure to more than 1.
- **Fix.** Each shard exports `genpin_store_consecutive_backup_failures`, and the alert fires while that is above 1.
- **Tests.** `deploy/prometheus/alerts_test.yaml`, `requireFailedBackups` and the test of an unreadable segment in `internal/store/backup_test.go`.
- **Cost.** One series for each shard, and the alert has the label `shard`. A host of an earlier release does not raise the new rule. A restart resets the count.
