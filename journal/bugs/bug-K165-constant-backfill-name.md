# K165: a job that reuses its backfill name is refused after the upgrade

- **Found by** an independent tester (a model).
- **How it showed.** The second run got `BACKFILL_ENDED`, and the changelog did not say so.
- **Cause.** The fix of K36.
- **Fix.** None in code: it is a breaking change, with the upgrade step of a new name for each run. A job that exports anew and one that replays an old export send the same requests. No field says when the source was read, `source_checkpoint` is optional and `position` is opaque, so accepting the first would reopen K36.
- **Test.** `TestUniqueNameIsRefusedAfterItsBackfillEnds` shows the refusal.
- **Cost.** As K36.
