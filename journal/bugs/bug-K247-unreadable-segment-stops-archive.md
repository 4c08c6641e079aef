# K247: one unreadable segment stops the archive

- **Found by** an independent tester (a model), as a regression of the fix of [K231](bug-K231-old-disks-pass-a-slow-archive.md).
- **How it showed.** The newest segment gave a read error, and the set's nodes restarted. Nothing was archived or backed up again, and `genpin restore` failed.
- **Cause.** The comparison with the cuts accepted a corrupt or missing segment, but repeated any other error without a limit.
- **Fix** (`internal/outbox/archive_check.go`). A segment counts as damaged if it is still unreadable after a listing that succeeded at least 18 s after the first failure. Accepting the first error would let one failed request join two histories.
- **Test.** `TestArchiveContinuesAfterAnUnreadableSegment`.
- **Cost and limits.** Such a segment delays the archive by about 20 s after a restart. As with a corrupt one, old disks whose head has already passed it are not detected.
