# K259: the stores back up old disks while only the outbox lacks the mount

- **Found by** an independent tester (a model).
- **How it showed.** The outbox never halted, and the stores replaced their backups. A restore had 4 of 8 archived nodes, and 3 of 3 that only the old disks had.
- **Cause.** An outbox node answered for its own location, which was empty. The writer also took a second node's answer after `HISTORY_MISMATCH`.
- **Fix.** That of [K249](bug-K249-backup-of-old-disks.md): the request has the cut that the writer sees. One mismatch fails the backup, and the writer still calls the other nodes, so that all halt.
- **Tests.** `TestOldDiskHaltsForACutThatOnlyAStoreHostCanRead`, `TestNoBackupIsWrittenWhileTheOutboxDoesNotMatchItsArchive`.
- **Cost.** That of K249. A store host that sees another history's archive, as in a mount point that old disks wrote to, halts the outbox.
