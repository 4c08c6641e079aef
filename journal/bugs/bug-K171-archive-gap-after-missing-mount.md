# K171: a gap in the archive is neither filled nor reported

**Found by** an independent tester (a model): after the writer's mount was missing for 20 s, a restore ended at the gap.

**Cause.** The writer had trimmed its log by the segments in the mount point, and the other nodes judged a stall (K151) by the archive's newest segment. Unreleased code.

**Fix.** They judge it by the first gap, and fill that from their own logs, which they trim only up to it. An archive that merely begins late, after a lost location, is no stall.

**Test.** `TestGapInTheArchiveCountsAsAStall` in `internal/outbox`; the tester's script shows the whole case.

**Cost.** A gap that no log can fill keeps `GenpinArchiveFailing` firing until the backups have passed it.
