# K661: a gateway called a valid token discarded

- **Found by** the [record check](../record-check.md): 1 of 46,790 failed reads.
- **Symptom:** just after a rollback of every disk and the backup location, a new receipt's token got `HISTORY_MISMATCH`, which tells a client not to retry.
- **Cause:** the new epoch began among the numbers that the discarded lineage skips, and the gateway still had that lineage.
- **Fix:** a token is refused only after a confirmation, or for a lease once the gateway has stopped waiting for one.
  That was not enough: the next check had 51 such errors while the coordinators still confirmed the common ancestor. A confirmation below the token now gives `GENERATION_NOT_PUBLISHED`.
- **Test:** `TestTokenIsRefusedOnlyByAConfirmedLineage`.
