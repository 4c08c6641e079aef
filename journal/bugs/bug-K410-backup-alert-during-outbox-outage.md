# K410: `GenpinBackupsFailing` had no remedy for an outage of the outbox

- **Found by** an independent tester (a model), in a run with Prometheus.
- **How it showed.** An outage of the outbox of 80 s fired the alert for its window of 30 minutes. Its only documented remedy was to repair the backup location.
- **Cause.** A backup needs outbox set 0 to confirm the archive, so the backups did fail.
- **Fix.** Since K390 the alert ends with the next backup. `docs/monitoring.md` now names the outbox as a cause.
- **Test.** Those of K390. On real processes, the alert's metric rose above 1 during an outage of the outbox, and returned to 0 after it.
- **Cost.** None.
