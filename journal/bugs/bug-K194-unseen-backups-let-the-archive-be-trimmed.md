# K194: a host that never had its backup mount lets the archive be trimmed, without an alert

**Found by** an independent tester (a model): the host wrote its backups into the empty mount point. Three failures were counted, too few for the alert, and `genpin restore` failed.

**Cause.** The outbox trimmed by the hosts' reports. The fix of K170 excepted a shard without any visible backup, and looked only while segments were due for removal. Unreleased code.

**Fix.** Each outbox node lists the backups itself, and trims its logs and the archive only below those: the confirmed trim generation. So every location that has an archive has the backups that it leads from, and no node must know which location is the right one. While a reported backup is missing, each listing counts a failure.

An archive whose beginning is missing, because its writer lacked the mount at the first start, now counts as a gap: the other nodes fill it from their logs. The writer also counts a gap that nobody fills.

**Also considered.** A host could refuse to write where it finds no archive, or the sequencer's leader could check before it raises the trim generation. Both fail on a machine that runs an outbox node and a host and lacks the mount for both.

**Tests.** `TestArchiveIsKeptForBackupsThatOnlyTheirHostSees`, `TestMissingBeginningThatNoLogHasCountsAsAFailure` and `TestGapInTheArchiveCountsAsAStall` in `internal/outbox`. The tests that report a trim generation now also write the backups.

**Cost.**
- Every outbox node, not only the writer, lists each shard's backups when the trim generation has advanced, at most every 10 s.
- An adapter that keeps its backups outside `backup_url` makes the archive grow for ever, with the alert firing.
- An outbox node that cannot list `backup_url` no longer trims its logs by the hosts' reports.
- After the loss of the location, `GenpinArchiveFailing` fires until every shard has two new backups.
