# K126: a repeated checkpoint-only request gets an earlier position

**Found by** an independent tester (a model): the retry of a request without transactions got a lower offset and generation than the original, without `is_upper_bound`.

**Cause.** Receipts are kept by sequence number, and such a request takes none, so it got the receipt of the previous transaction. A repeated part likewise got its commit's receipt as an exact one.

**Fix.** A duplicate that takes no sequence number gets the stream's newest offset, with `is_upper_bound`.

**Test.** `TestStreamEpochsAndCheckpoints` in `internal/outbox`.

**Cost.** None.
