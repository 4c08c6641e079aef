# K346: old disks acknowledged appends after a majority of set 0 had halted

- **Found by** an independent tester (a model). All machines were rolled back, and only the sequencer's leader lacked its mount. Its peers read the archive and halted, but 60 of 60 appends were acknowledged, and lost with the old disks.
- **Cause.** A follower's halt was known only to its own process.
- **Fix.** At the start, a leader whose listing is empty takes its peers' ([K344](bug-K344-one-machine-without-backup-url-stops-writes.md)). It also does so with segments of its own ([K372](bug-K372-older-segments-hide-peer-listings.md)). If the mounts return later,
  a halted follower that finds a majority halted has the leader compare the archived cut (`reportMajorityHalt` in `internal/outbox/archive_check.go`). One halted node still [stops nothing](bug-K291-one-halted-node-stops-backups.md).
- **Tests.** `TestOldDisksHaltIfOnlyOneNodeHasItsMount`, `TestHaltedMajorityStopsALeaderWithoutItsMount`. The reproduction acknowledges no append.
- **Still open.** In the second case, appends are acknowledged until the follower's next archive round. That is the open case of [K231](bug-K231-old-disks-pass-a-slow-archive.md).
- **Cost.** None while no node has halted.
