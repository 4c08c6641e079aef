# K93: a stalled replica stays the backup writer

**Found by** an independent tester (a model): with the writer's fsync blocked, the shard got no further backup, and none failed.

**Cause.** The coordinator replaced a writer only if it disconnected, restored or had a full disk.

**Fix.** It also replaces one that has been out of sync for 5 s. Replacing it at once would move the role at every delay of 100 ms.

**Test.** `TestStalledBackupWriterIsReplaced` in `internal/coordinator`.

**Cost.** The new writer may write one backup early.
