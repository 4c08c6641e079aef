# K79: with a short timeout, errors named no store

**Found by** an independent tester (a model): with 50 ms and a paused shard, most reads ended with `DEADLINE_EXCEEDED`.

**Cause.** The gateway's error arrived after the caller's deadline.

**Fix.** Came with the rewritten loop: a read ends a tenth of its timeout early, and deadlines are checked every millisecond.

**Test.** `TestShortTimeoutNamesTheSilentShardInTime`, `TestDeadlineNamesSilentShard`.
