# K154: one staged part kept the whole log from being trimmed

- **Found by** an independent tester (a model).
- **Symptom:** a producer staged one event and died. Other producers filled the disk, and got `DISK_FULL` until the transaction expired.
- **Cause:** a log is trimmed from its beginning, and must keep the parts of an uncommitted transaction.
- **Fix:** while appends are refused, a partition's leader discards a transaction that pins a large share of the disk, exactly as the idle timeout does.
  A transaction that pins little survives, so an outage of the archive does not cost a running copy.
- **Considered:** copying old parts to the end of the log would keep the transaction, but needs a new entry type and space on a full disk.
- **Tests:** `TestStagedTransactionThatPinsAFullDiskIsDiscarded`, `TestStagedTransactionSurvivesADiskThatIsFullForAnotherReason`.
- **Cost:** the producer is fenced and must begin again, and the others get `DISK_FULL` for about a second.
