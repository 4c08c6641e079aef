# K102: a hung backup directory raises no alert

**Found by** an independent tester (a model): with a `file://` location on a mount that never answers, no failure was counted while the outbox grew.

**Cause.** System calls ignore the context, so no timeout ended them.

**Fix.** Each call on a directory runs in a goroutine, and its caller returns an error 2 s after its context has ended. That covers backups, restores, the archive and the history's records.
Once 64 calls are left blocked, further ones fail at once until one returns.

**Test.** `TestBlockedFileCallEndsWithItsContext` in `internal/store/backup`.

**Cost.** A goroutine for each call, and one more copy of a restored backup's bytes. If a mount is replaced while 64 calls stay blocked on the old one, the node needs a restart.
