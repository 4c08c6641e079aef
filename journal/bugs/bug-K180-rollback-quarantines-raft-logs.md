# K180: a rollback quarantines intact Raft logs

**Found by** an independent tester (a model): the first release took upgraded logs for corrupt. After a rollback of a majority neither release served, and the printed `skip-member` deleted the logs.

**Cause.** [A new record kind](bug-K72-recovery-overwrites-good-logs.md) came without a new `format_version`. And recovery always removed a quarantined log, even if no peer had its entries.

**Fix.** `format_version` is 2. A node accepts 1, and rewrites its identity before it opens a log, so the first release exits on that directory. A member that has seen a lost majority during its recovery renames its quarantined log to `NAME.kept-TERM`, and does not delete it to make space. So does a member that has not seen it, for example after a restart, if the group's term shows a resumption from a minority after the term in the quarantined checkpoint.
The scrub no longer discards a damaged log while a peer serves a conflicting one, which has no copy of it (`TestRunningMemberIgnoresAForeignMajority`).

**Test.** `TestFormatVersionIsUpgradedBeforeTheNodeStarts`, `TestQuarantinedLogsAreKeptOnlyIfAMajorityWasLost`, `TestQuarantinedLogIsKeptAcrossARestartAfterThePeersHaveResumed`, and `checkRollbackIsRefused` in `test/upgrade`, which runs the first release.

**Cost.** There is no rollback on the same directory. The first start needs space for two identity files. An operator must remove kept logs, and no command reads them. Coordinators keep such logs too. After a resumption from a minority, a log is also kept if its checkpoint is unreadable or older than that.
