# K249: the stores back up the history of old disks

- **Found by** an independent tester (a model): all disks were rolled back while the backup location hung, as in [K231](bug-K231-old-disks-pass-a-slow-archive.md).
- **How it showed.** After the outbox had halted, the stores backed up generations that the archive has with other contents. `genpin restore`, and a shard that lost its replicas on the right disks, then gave a state that had never existed.
- **Cause.** A backup has only a history id and a generation, and its writer knew nothing of the outbox's comparison with the archive.
- **First fix.** A backup needed a node of set 0 to answer that it had compared its cuts with the archive. But a location without its mount lists as empty and passed. If the mount returned, a backup that began before the node's next listing, within 10 s, was accepted.
- **Fix** (`internal/store/shard/archive_check.go`). The writer reads the newest intact cut in its own location, and sends its generation and term in `CompareArchivedCut`. The node compares them after a linearizable read of its head, and halts on a mismatch.
  The writer repeats the check after it has created its temporary file, if the [directory has changed](bug-K258-archiver-writes-to-an-unchecked-directory.md). A later change fails the rename.
- **Tests.** `TestNoBackupIsWrittenToALocationThatWasMountedAfterTheCheck`, `TestNoBackupIsWrittenWhileTheOutboxDoesNotMatchItsArchive`.
- **Cost.** One listing, one read of a segment and one call for each backup. Backups fail, and are retried, while set 0 has no quorum or, [for a limited time](bug-K281-unreadable-segment-stops-backups.md), its newest segment is unreadable. One more internal method; a node of an earlier release sets no condition.
- **Other ways to the same result** are [K276](bug-K276-replica-continues-old-disks.md), [K277](bug-K277-backup-ahead-of-the-archive.md) and [K278](bug-K278-archive-passes-after-a-trim.md).
