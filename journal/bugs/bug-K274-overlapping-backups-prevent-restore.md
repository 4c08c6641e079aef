# K274: two overlapping backups remove the last one that a restore can use

- **Found by** CI, in `TestPromisesHoldUnderFaults` (then 4 of 30 runs), and at the same time by an independent tester (a model).
- **How it showed.** `genpin restore` failed with "no generation can be restored". With one outbox set, the cluster had to be lost before the archive caught up. With a lost set among several, the archive never does.
- **Cause.** A writer begins a backup only once the archive has reached the previous one, and then keeps the newest two. If the role moves during a backup, both writers pass that check, and their two backups replace the reached one.
  The call to the outbox of [K249](bug-K249-backup-of-old-disks.md) made the overlap likely in the test: both writers waited for the same outage to end.
- **Fix.** A writer never removes the backup that it checked, and the outbox keeps its archive back to that one, or to the beginning if there is none, until all sets have reached a newer one.
- **A gap in the first fix**, found by another independent tester (a model): a restarted node took an archive that it had not listed yet for a missing one, and trimmed it.
- **Rejected.** A second check just before the write only shortens the window, and stopping the former writer does not help if it is paused.
- **Test.** `TestOverlappingWritersKeepTheBackupThatTheArchiveReaches`, `TestArchiveIsKeptForTheBackupThatARestoreNeeds`.
- **Cost.** After an overlap, one more backup stays until the next one. Meanwhile, and until its first trim, an outbox node also lists the other sets' archives.
