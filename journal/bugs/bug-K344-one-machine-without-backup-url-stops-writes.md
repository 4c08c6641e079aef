# K344: one outbox machine without `backup_url` stopped all writes, and nothing showed it

- **Found by** an independent tester (a model), as a regression of the fix of [K231](bug-K231-old-disks-pass-a-slow-archive.md).
- **How it showed.** After a restart of all nodes, appends failed without end if the sequencer's leader could not list the location, although its peers could.
  They also failed if the leader had listed it, and restarted before the first append while the location was down. Status, health and metrics showed a healthy cluster.
- **Cause.** Only the leader listed the archive, and only its process knew the result or the failure.
- **Fix** (`internal/outbox/archive_lister.go`). Every member of the sequencer lists the archive in a new epoch. One whose listing fails or is empty takes the best one of its peers (`GetArchiveListing`),
  so a restarted member gets it back. While all fail, the nodes of every set refuse appends at once with that cause, fail `/healthz` and set `genpin_outbox_refusing_appends`, and `genpin status` prints each node's error.
- **Tests.** `TestOneNodeWithTheBackupLocationSufficesAfterARestart`, `TestListingOutlastsARollingRestartWithoutTheBackupLocation`, `TestEveryNodeReportsTheWaitForTheBackupLocation`, `TestOldDisksHaltIfOnlyOneNodeHasItsMount`.
- **Cost.** One more peer call and two optional fields. A peer of an earlier release offers no listing. A leader whose location hangs still waits 10 s for it, and one whose listing fails or is empty waits up to 10 s for a peer whose location hangs.
  A leader whose location fails now trusts a peer that lacks its mount if no node can list the archive, which is the open case of K231.
