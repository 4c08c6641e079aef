# K258: the archiver writes the history of old disks after the mount returns

- **Found by** an independent tester (a model): all disks were rolled back, and the backup mount was missing at the start.
- **How it showed.** The next segment went to the real archive, and the outbox never halted. A restore had 8 of 8 archived nodes, and 6 of 14 that only the old disks had.
- **Cause.** The comparison held for the directory that had been listed, but a write went to whatever the path led to later. A listing counted as the same location if it had one known segment name, which two histories can share.
- **Fix** (`internal/store/backup/directory_pin.go`). The archiver records the device and inode of the archive's directory, and lists and compares again when they change. Each write checks them after it has created its temporary file, whose rename fails after a later change. Removals check them too.
  The comparison uses the newest intact segment, read without the cache. A bucket has no mount, and counts as one location.
- **Tests.** `TestOldDiskWritesNoSegmentAfterItsMountReturns`, `TestPinnedRepositoryChangesNoOtherDirectory`.
- **Cost.** One `stat` in each archive interval, and one for each write and removal. The first segment in a new directory is built twice.
