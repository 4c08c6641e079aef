# K278: old disks pass an archive whose newest cut they have trimmed

- **Found by** a developer (a model), from reading the code for [K249](bug-K249-backup-of-old-disks.md), and then on processes.
- **How it showed.** Old disks ran for 90,000 generations without the backup mount. When it returned, the outbox did not halt, and removed the archive of the right disks. A restore had 0 of their 8 nodes. No state joined both histories.
- **Cause.** `compareArchivedCut` accepted any term for a trimmed cut.
- **Fix** (`contradictsTrimmedCut` in `internal/outbox/archive_check.go`). The sequencer's log keeps the terms of its trimmed entries. A node of set 0 halts if the term of the cut is not the archived one. Each term has exactly one entry that is no cut, so counting back from the head gives that term. The first fix compared a range of indexes, and passed an archive that had continued a term by fewer generations than there were elections.
- **Test.** `TestArchivedCutIsComparedAfterItWasTrimmed`, `TestProposalTermMatchesTheLog`.
- **Cost.** None in speed or format.
- **Open.** An archive passes if the log no longer has the term, because more than 1,024 later terms were trimmed while the archive was out of reach. `TestProposalTermIsKnownAfterManyTrimmedTerms` is expected to fail. A halt at an unknown term would also stop the right disks after a long loss of the mount, and the list of terms is in every checkpoint of the log, so it needs a bound. Neither was tried.
