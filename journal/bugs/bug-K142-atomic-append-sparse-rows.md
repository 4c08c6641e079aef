# K142: `append --atomic` refused sparse rows of a wide group

- **Found by** an independent tester (a model).
- **How it showed.** A file of 2.6 MB failed with `LIMIT_EXCEEDED`.
- **Cause.** Parts were cut by request bytes alone, and such a row is stored in 2.5 KB.
- **Fix.** A part also ends at 2,000 events.
- **Test.** `TestAtomicAppendSplitsSparseRowsOfAWideGroup`.
- **Cost.** Parts of small events are smaller, so the limit on uncommitted parts allows 524 million events.
