# K96: followers filled their disks and exited at every start

- **Found by** an independent tester (a model).
- **Symptom:** followers with less space than the leader replicated until `ENOSPC`. A start must write before it can trim, so they never came back.
- **Cause:** only the leader tested its reserve.
- **Fix:** every replication frame says whether its sender is at its reserve, and the leader refuses appends with `DISK_FULL` if no majority avoids such a peer.
  A single full follower must not stop the set, so below half of its reserve it drops the partitions' entries, and keeps taking cuts, which let it trim.
  For a disk that fills anyway: a ballast file is released; a write that fails with `ENOSPC` restores the sync marker, so that opening needs no copy of the
  last segment; a start removes the segments of an earlier trim; and a recovering member trims what its source may trim.
- **Tests:** `TestAppendsAreRefusedWhileBothFollowersAreNearlyFull`, `TestFollowerWithSmallDiskCatchesUpAfterTheTrim`, `TestNodeStartsAndTrimsOnAFullDisk`,
  `TestMemberWithoutSpaceTakesNoEntriesAndCatchesUp`, `TestRecoveryWithoutSpaceTrimsWhatItsSourceHasTrimmed`, `TestSegmentsOfAnEarlierTrimAreRemovedAtStart`,
  `TestLogOpensWithoutACopyAfterTheDiskFilled`, `TestSimulationFindsNoViolationOnFullDisks`.
- **Tried:** trimming only to the source's base left a small follower stuck, because peers with large disks take snapshots less often.
- **Cost:** 16 MiB of disk. A disk that the first release filled has no ballast. After a kill in the middle of a write, a start still needs room for one segment.
