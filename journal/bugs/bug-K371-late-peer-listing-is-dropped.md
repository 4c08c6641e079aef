# K371: old disks acknowledged appends if the node with its mount started last

- **Found by** an independent tester (a model), as a hole in the fix of [K344](bug-K344-one-machine-without-backup-url-stops-writes.md).
- **How it showed.** All machines were rolled back, and two nodes of set 0 lacked their mounts. The third started 1 or 5 s later. In 8 of 19 starts it halted alone, and appends were acknowledged and lost.
- **Cause.** A peer whose call failed, as it does during gRPC's reconnect backoff, was not awaited, so an empty listing was final.
- **Fix** (`internal/outbox/archive_lister.go`). The first cut also waits for a peer whose call fails, unless the code is `Unimplemented`. Reads do not wait for it.
- **Test.** `TestOldDisksHaltIfTheNodeWithItsMountAnswersLate`. The reproduction acknowledges no append.
- **Cost.** After a majority of set 0 restarts with a member down, the first append waits 2 s, or 10 s if no listing has a segment.
- **Still open.** A node that stays down for longer cannot offer its listing. That is the open case of [K231](bug-K231-old-disks-pass-a-slow-archive.md).
