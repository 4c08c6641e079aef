# K281: an unreadable segment stops the backups of an idle cluster

- **Found by** an independent tester (a model), as a regression of the fix of [K249](bug-K249-backup-of-old-disks.md).
- **How it showed.** Every backup failed until the next append.
- **Cause.** The writer required a read of the newest segment, without the archiver's timeout.
- **Fix** (`readArchivedCut` in `internal/store/shard/archive_check.go`). After the same timeout, 18 s by default, it sends only the archive's last generation. A halted outbox still refuses.
- **Test.** `TestBackupsResumeWhileTheNewestSegmentStaysUnreadable`.
- **Cost.** Old disks that have passed such an archive can be backed up beside it.
