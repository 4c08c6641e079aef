# K128: `append` and `backfill` refused valid input, or saved part of a refused file

- **Found by** an independent tester (a model).
- **How it showed.** A line above the size limit passed the check of its file; a large line after others never fitted a chunk; a growing file failed on a terminal; a pipe was refused after a schema extension.
- **Cause.** The check lacked the size limits, a chunk was measured after it grew, the progress bar's error ended the read, and the schema was fetched once.
- **Fix.** The check has both size limits, a large line gets its own chunk, the bar's error is ignored, and the schema is fetched again before a refusal.
- **Test.** `TestLineAboveTheSizeOfATransactionIsRefused`, `TestBackfillLoadsALineAtTheLimitAfterAnother`, `TestFileMayGrowPastItsProgressBar`, `TestAppendFromAPipeFollowsTheSchema`.
- **Cost.** None.
