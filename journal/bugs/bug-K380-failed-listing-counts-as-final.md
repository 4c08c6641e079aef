# K380: old disks acknowledged appends if the location with the archive failed for its first second

- **Found by** an independent tester (a model), as a hole in the fix of [K371](bug-K371-late-peer-listing-is-dropped.md).
- **How it showed.** All machines were rolled back, and two nodes of set 0 lacked their mounts. The third node's location failed for 1.2 s. In 6 of 6 starts it halted alone, and appends were acknowledged and lost.
- **Cause.** A failed listing counted as the peer's final answer. That peer also took an empty listing in place of its own, and so never repeated it.
- **Fix** (`internal/outbox/archive_lister.go`). For 10 s, an empty listing neither replaces a failed one nor ends the first cut's wait for it. Reads do not wait.
- **Test.** `TestOldDisksHaltIfTheLocationWithTheArchiveFailsAtFirst`. The reproduction acknowledges no append.
- **Cost.** If no listing has a segment and one node's location fails, the first append after a restart waits 10 s, and that node refuses appends meanwhile.
- **Still open.** A listing with a segment ends the wait for a failed one, so that one broken location does not delay appends ([K344](bug-K344-one-machine-without-backup-url-stops-writes.md)).
  Older segments in a mount point therefore still outweigh it. That, and a location that fails for over 10 s, are the open case of [K231](bug-K231-old-disks-pass-a-slow-archive.md).
  They break P1, and K231's row in the README names both. `TestOldDisksAcknowledgeNoAppendBesideOlderSegmentsAndAFailedListing` is expected to fail.
  Right disks beside one broken location get the same listings, so a wait would delay their first append after each restart by 10 s, and still miss a longer failure.
