# K9: only unsafe switches led past a stop

Found by an independent check of the first release.

**How it showed.** A large transaction, `TRUNCATE` or NaN stopped capture for good, unless a switch published what the source never had.

**Cause.** Capture had neither large transactions nor a second copy.

**Fix.** Already fixed by the rewrite in 8aafbad ([change capture](../change-capture.md)): large commits are staged, and a truncated table or a corrected row is copied.

**Test.** `TestLargeCopyAndLargeTransactionAreAtomic`, and `TestEveryGenerationEqualsTheSourceAtOneCommit` with `truncate` and `invalid_value`.
