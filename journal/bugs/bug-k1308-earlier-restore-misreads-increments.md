# K1308: the `restore` of an earlier release takes increments for full backups

**Found by** a model that tested the operator's tools. `genpin restore` of `1f8b8a7` exited 0 on a location of format version 4, and the cluster served 0 of 300 rows.

**Cause.** The format version fences nodes, but no tool that reads the location.

**Fix.** From format version 5 on, the magic of a segment ends with the version of its last cut. Every release's restore reads the newest segment first, and fails on an unknown magic. Increments are written only from version 5 on.

Another name or magic for increments would not do. An earlier restore takes such a backup for missing or damaged, and goes on with an older one or with the archive alone. It would also still misread splits and epochs.

**Cost.** A location of version 5 needs the `restore` of this release. A location that stays at version 4 is as before.

**Tests.** `TestReleaseRefusesSegmentsOfALaterFormat`, `TestNoIncrementIsWrittenThatAnEarlierRestoreWouldAccept`.
The reproduction waited for `format version 4`, and now waits for 5. It was run with the binaries of `1f8b8a7` and of `d64f3d93`, and both refuse the location.
