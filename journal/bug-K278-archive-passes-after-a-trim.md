# K278: old disks pass an archive whose newest cut they have trimmed

- **Found by** a developer (a model), from reading the code for [K249](bug-K249-backup-of-old-disks.md), and then on processes.
- **How it showed.** Old disks ran for 90,000 generations without the backup mount. When it returned, the outbox did not halt, and removed the archive of the right disks. A restore had 0 of their 8 nodes. No state joined both histories.
- **Cause.** `compareArchivedCut` accepted any term for a trimmed cut.
- **Fix** (`contradictsTrimmedCut` in `internal/outbox/archive_check.go`). The sequencer's log keeps the terms of its trimmed entries. A node of set 0 halts if no index that the cut can have had is of the archived term.
- **Test.** `TestArchivedCutIsComparedAfterItWasTrimmed`.
- **Cost.** None in speed or format. The index is known only within the number of elections. So an archive still passes if it continued the term in which the disks were copied by fewer generations than that, or if more than 1,024 later terms were trimmed.
