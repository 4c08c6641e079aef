# K97: a re-elected sequencer leader never trimmed

- **Found by** an independent tester (a model).
- **Symptom:** after the backups were repaired, `DISK_FULL` stayed until the leader changed.
- **Cause:** a new trim generation is worth a cut only if it frees entries, and the leader remembered the last generation with entries from its earlier term.
- **Why the script already passed:** the logs are now also trimmed below the archive, which needs no new cut if earlier cuts carry the delivered generation.
  The stale value was still there, and the archive had the same flaw: if a slow replica caught up while appends were refused, no cut carried that.
- **Fix:** `sequencer.TrimTrigger` forgets the value in each term, and makes a cut when the delivered generation passes another 16 MiB of entries.
- **Tests:** `TestReelectedLeaderTrimsTheEntriesOfOtherLeaders`, `TestDeliveryOfMuchLogIsWorthOneGeneration`.
- **Cost:** at most one empty generation per 16 MiB or per term.
