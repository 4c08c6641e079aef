# K231: old disks pass a slow archive, and a restore joins two histories

**Found by** an independent tester (a model): all disks were rolled back while S3 answered after 2.5 s. The cluster went on, the archive continued after its old end, and a restore gave a state that had never existed.

**Cause.** The [comparison with the archive](bug-K161-restore-splices-histories.md) counted as passed after 2 s or an error, and nothing repeated it.

**Fix** (`internal/outbox/archive_check.go`). The head check waits 10 s for the listing. Each node also compares every listing with its cuts before it writes. It halts if the archive ends above the head,
or if the archive's cut has another Raft term than its own, so also after the new history has passed the old one.

**Not chosen.** Waiting for the location without a limit would stop appends and default reads after every restart during its outage, and a missing mount, which lists as empty, would still pass.
So a location that does not answer is a witness that is down, as in [K74](bug-K74-coordinators-publish-backwards.md): until it answers, old disks on a majority acknowledge appends.
The stores [write no backup](bug-K249-backup-of-old-disks.md) of those generations.

**Test.** `TestOldDiskHaltsOnceItsArchiveIsReachable`. `TestOldDiskAcknowledgesNoAppendWhileItsArchiveIsUnreachable` is the expected failure.

**Cost.** After a majority of set 0 has restarted, a location that hangs delays appends and default reads by 10 s instead of 2 s. Each cut has one more optional field, which older binaries ignore; their cuts are compared by number only.
Each node reads one segment at its start, and again when that one has been trimmed.
