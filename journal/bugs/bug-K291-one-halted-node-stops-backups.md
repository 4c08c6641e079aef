# K291: one halted outbox node stops all backups

- **Found by** an independent tester (a model), as a regression of the fix of [K249](bug-K249-backup-of-old-disks.md).
- **How it showed.** The first node of set 0 halted for segments in its own mount point. The other two served, but every backup failed.
- **Cause.** The writer refused after any mismatch, although that node had not compared the writer's cut.
- **Fix** (`internal/store/shard/archive_check.go`). A majority of set 0 that confirms the cut overrules a mismatch. Nodes of an earlier release do not count towards it.
- **Test.** `TestMajorityOfSet0OverrulesOneHaltedNode`.
- **Cost.** None.
