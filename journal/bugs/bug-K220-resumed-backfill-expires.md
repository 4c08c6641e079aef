# K220: a backfill expires right after it was resumed

- **Found by** a review (a model), and reproduced by the test.
- **How it showed.** A job that resumed shortly before the idle timeout got `BACKFILL_ENDED` for its first chunk, and had to export everything again.
- **Cause.** Only staged chunks ended the idle time. `BeginBackfill` runs on the sequencer's leader, and a resumption left no trace that the bulk partition's leader could see.
- **Fix.** A resumption commits a cut that records it in the backfill's record.
- **Test.** `TestResumedBackfillIsNotIdle`.
- **Cost.** One generation for each resumption, and one optional field, which older binaries ignore.
