# K170: a host's missing backup mount lets the archive be trimmed past its real backups

**Found by** an independent tester (a model): the host wrote its backups into the empty mount point and reported them. Nothing failed, and the cluster could not be restored.

**Cause.** The archive was trimmed by the hosts' reports alone. Unreleased code.

**Fix.** Before it removes segments, the archive's writer lists each shard's backups itself. If the newest is older than reported, it keeps the segments and counts a failure. If a shard has none, it counts a failure and trims anyway: an adapter may keep its backups elsewhere, and the archive would grow for ever. A host whose mount was missing from its first start therefore only raises the alert.

**Test.** `TestArchiveIsKeptForBackupsThatOnlyTheirHostSees` in `internal/outbox`.

**Cost.** One listing for each shard whenever segments are due for removal.
