# K278: old disks pass an archive whose newest cut they have trimmed

- **Found by** a developer (a model), from reading the code for [K249](bug-K249-backup-of-old-disks.md), and then on processes.
- **How it showed.** Old disks ran for 90,000 generations without the backup mount. When it returned, the outbox did not halt, and removed the archive of the right disks. A restore had 0 of their 8 nodes. No state joined both histories.
- **Cause.** `compareArchivedCut` accepted any term for a trimmed cut.
- **Fix** (`compareTrimmedCut` in `internal/outbox/archive_check.go`). The sequencer's log keeps the terms of its trimmed entries. A node of set 0 halts if the term of the cut is not the archived one. Each term has exactly one entry that is no cut, so counting back from the head gives that term. The first fix compared a range of indexes, and passed an archive that had continued a term by fewer generations than there were elections.
- **An unknown term.** The log keeps only 1,024 trimmed terms, and an archive passed if its term was older. The comparison now fails with an error that names the remedy, so no node writes or removes a segment or a backup there.
  It is no halt, because the right disks are in the same state after a long loss of the mount. Keeping all terms was not chosen: the list is in every checkpoint of the log, and no node knows which locations it has yet to see.
  On real processes, with 1,040 restarts and 90,000 generations on old disks, all 12 segments and backups of the right disks were removed before, and none after. After the remedy, the archive began again and a restore succeeded.
- **Other sets** compared no trimmed cut. They now ask set 0 with `CompareArchivedCut`.
- **Test.** `TestArchivedCutIsComparedAfterItWasTrimmed`, `TestProposalTermMatchesTheLog`, `TestArchiveOfAnUnknownTermIsKeptUntilItIsMovedAway`, `TestOtherSetComparesItsArchiveAfterTheCutWasTrimmed`.
- **Cost.** None in speed or format. Right disks that return to their archive after more than 1,024 elections write no segment and no backup until the operator moves it away, and their logs grow meanwhile.
  Old disks go on serving beside such an archive, as they did without the mount ([K231](bug-K231-old-disks-pass-a-slow-archive.md)).
