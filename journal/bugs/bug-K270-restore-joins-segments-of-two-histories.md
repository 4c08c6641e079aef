# K270: a restore joins archive segments of two histories

- **Found by** a developer (a model), while fixing [K258](bug-K258-archiver-writes-to-an-unchecked-directory.md).
- **How it showed.** Segments that old disks had written to an empty mount point were moved to the volume, and `genpin restore` exited with 0.
- **Cause.** The restore chained segments by their generation numbers alone.
- **Fix** (`internal/outbox/restore/term_check.go`). A segment has the term of the cut that it continues. The restore fails if two segments, of any sets, disagree on a term where one begins or ends, and names both. Backups are compared since [K277](bug-K277-backup-ahead-of-the-archive.md).
- **Tests.** `TestRestoreRefusesSegmentsOfTwoHistories`, `TestSegmentsOfTwoHistoriesAreDetectedInAnyOrder`.
- **Cost.** One optional field in each segment, which older binaries ignore. A missing term is not compared.
