# K249: the stores back up the history of old disks

- **Found by** an independent tester (a model): all disks were rolled back while the backup location hung, as in [K231](bug-K231-old-disks-pass-a-slow-archive.md).
- **How it showed.** After the outbox had halted, the stores backed up generations that the archive has with other contents. `genpin restore`, and a shard that lost its replicas on the right disks, then gave a state that had never existed.
- **Cause.** A backup has only a history id and a generation, and its writer knew nothing of the outbox's comparison with the archive.
- **Fix** (`internal/store/shard/backups.go`). If set 0 has an archive, a backup needs one of its nodes to answer `WaitForArchiveCheck`. That waits for the node's comparison, and fails after a halt.
- **Test.** `TestNoBackupIsWrittenWhileTheOutboxDoesNotMatchItsArchive`, `TestOldDiskHaltsOnceItsArchiveIsReachable`.
- **Cost.** One listing and one call for each backup. Backups fail, and are retried, while no node of set 0 is reachable or has listed the archive since its start. One more internal method; a node of an earlier release sets no condition.
- **Still open.** A location without its mount lists as empty, and passes the comparison. If the mount returns, a backup that begins before the outbox's next listing, within 10 s, is accepted. The cut's term in each backup would close that, but the subscription does not carry it.
