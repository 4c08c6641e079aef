# K231: old disks pass a slow archive, and a restore joins two histories

**Ended by [numbered epochs](../numbered-epochs.md).** A cold start now waits for the marked location. The rest describes the mechanism that they replaced.

**Found by** an independent tester (a model): all disks were rolled back while S3 answered after 2.5 s. The cluster went on, the archive continued after its old end, and a restore gave a state that had never existed.

**Cause.** The [comparison with the archive](bug-K161-restore-splices-histories.md) counted as passed after 2 s or an error, and nothing repeated it.

**Fix** (`internal/outbox/archive_check.go`). The head check waits 10 s for the listing. Each node also compares every listing with its cuts before it writes. It halts if the archive ends above the head,
or if the archive's cut has another Raft term than its own, so also after the new history has passed the old one.

**Appends wait for the listing** (`internal/outbox/archive_lister.go`, see also [K344](bug-K344-one-machine-without-backup-url-stops-writes.md)). With that fix alone, old disks acknowledged appends while the location failed or hung, and lost them at the halt. Now an epoch's first cut needs a successful listing,
which is retried. The head check still passes after a failure, so reads go on. On real processes with two sets, old disks acknowledged 3 of 3 appends before, and 0 of 3 after; right disks resumed once the location was back.

**Still open.** A missing mount lists as empty. So does a location that was lost or replaced, beside which right disks must go on and begin a new archive. The nodes have the same disks and the same listing in both cases.
The stores [write no backup](bug-K249-backup-of-old-disks.md) of those generations. Old disks also serve reads while the location does not answer, as in [K74](bug-K74-coordinators-publish-backwards.md).

**Tests.** `TestOldDiskHaltsOnceItsArchiveIsReachable`, `TestOldDiskAcknowledgesNoAppendWhileItsArchiveIsUnreachable`, `TestRestartedOutboxResumesAppendsOnceItsArchiveIsReachable`.
`TestOldDiskAcknowledgesNoAppendBesideAMissingMount` is the expected failure.

**Cost.** After a majority of set 0 has restarted, a location that hangs delays default reads by 10 s instead of 2 s, and one that hangs or fails stops all writes until it answers.
They get `OUTBOX_UNAVAILABLE` in set 0, and wait until their deadline in other sets. Each cut has one more optional field, which older binaries ignore; their cuts are compared by number only.
Each node reads one segment at its start, and again when that one has been trimmed.
