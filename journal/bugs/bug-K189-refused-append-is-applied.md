# K189: an append that got HISTORY_MISMATCH is applied later

**Found by** an independent tester (a model): appends waited while set 0 ran on old disks, got `HISTORY_MISMATCH`, and were visible once the right disks were back.

**Cause.** The partition had committed the entry, and the wait for its cut returned the halt error, which is a refusal.

**Fix.** Every error after the commit becomes `OUTBOX_UNAVAILABLE`, with the cause in its message (`convertErrorAfterCommit`). That covers `Append`, `StreamAppends`, `OpenStream`,
`DeleteStream` and `EndBackfill`. The Go and Python clients needed no change: neither takes `HISTORY_MISMATCH` as proof that an earlier attempt had no effect.

**Test.** `TestHaltLeavesTheOutcomeOfACommittedRequestUnknown`.

**Cost.** One more attempt before a producer sees `HISTORY_MISMATCH`.
