# K395: a repeated `append --stream` gave no session token

- **Found by** an independent tester (a model).
- **How it showed.** After a run that had saved every line and lost its result, the repeat printed no token, and `read --session ""` could miss the writes.
- **Cause.** The token came only from the receipts of the run's own lines.
- **Fix.** Such a run submits an empty transaction, which keeps the checkpoint, and prints the token of its receipt.
- **Test.** `TestInitialLoadAppendAndRead`.
- **Cost.** One more request in such a run.

The tester also saw that Python and HTTP can save a checkpoint while parts are staged, which Go refuses. The caller then states that position itself, so no promise is broken.
