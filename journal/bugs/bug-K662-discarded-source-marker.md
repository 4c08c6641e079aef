# K662: the outbox accepted a source marker of a discarded generation

- **Found by** reading the record of K661, in which such a marker was refused only because it happened to be above the head.
- **Symptom** (reasoned, not observed): a coordinator dates a marker by the last time at which it saw a lower head. For a skipped
  number that time is after the rollback, so the source would seem fresher than it is.
- **Fix:** the outbox refuses a marker that its lineage skips, as it does one above the head.
- **Test:** `TestMarkerOfADiscardedGenerationIsRefused`.
