# K102: a hung backup directory raises no alert

**Found by** an independent tester (a model): with a `file://` location on a mount that never answers, no failure was counted while the outbox grew.

**Cause.** System calls ignore the context, so no timeout ended them.

**Fix.** Each call on a directory runs in a goroutine, and its caller returns an error 2 s after its context has ended. That covers backups, restores, the archive and the history's records.
From the 64th call that is left blocked, each makes further ones fail at once, for a period that grows by 10 s with each.
The first version refused them until a blocked call returned, so after a hung mount was replaced the node needed a restart.

**Test.** `TestBlockedFileCallEndsWithItsContext` and `TestCallsThatNeverReturnDoNotBlockAReplacedMount` in `internal/store/backup`.

**Cost.** A goroutine for each call, and one more copy of a restored backup's bytes. The blocked threads grow with the square root of the outage: after a day, one task has left about 200, and uses a replaced mount within about 20 minutes.
