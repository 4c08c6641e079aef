# K1610: Debezium skipped the start of a transaction, and capture published the rest

- **Found by** `TestRandomChangesAndFaults`, in 1 of 34 seeds, and in both of two runs that only cut the link to the database.
- **Symptom:** the transaction topic had `BEGIN`, `SKIPPED` and an END without counts. Kafka had no change of that transaction.
- **Cause:** the offset of a BEGIN has the position of the previous commit. If the transaction overlaps that commit, its next change can have the same position.
  Debezium 3.7.1 then takes that change for the last one it wrote, and resumes after it.
- **Fix:** the changes are not in Kafka, so capture stops. An overlapping transaction that was resumed without another BEGIN needs a change from before that commit, and numbers that continue.
- **Cost:** it also stops, without a loss, if all of that transaction's earlier changes are in unmapped tables. A match with a message outside any transaction is not detected.
- **Test:** `TestResumedTransactionNeedsItsChangesFromBeforeThePreviousCommit`.
