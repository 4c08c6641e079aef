# K161: a restore joins two histories

Found by an independent tester (a model).

**How it showed.** After [K35](bug-K35-appends-on-shortened-history.md), the archive continued with the shortened history's generations, and a restore gave a stream a position that covered missing transactions.

**Cause.** Nothing compared the sequencer's head with the archive, whose segments are joined by generation number.

**Fix.** K35's fix removes the reported case. For old disks and an accepted loss, the sequencer's leader also lists the archive before the first cut of an epoch, and halts if that is ahead.

**Test.** `TestSequencerThatIsBehindItsArchiveHalts`.

**Cost and limits.** One listing after a restart, for which appends wait at most 10 s. If the backup location does not answer then, [the comparison follows later](bug-K231-old-disks-pass-a-slow-archive.md).
