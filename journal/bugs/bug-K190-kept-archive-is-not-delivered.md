# K190: the outbox refuses to deliver the archive that it has kept

**Found by** an independent tester (a model): after its backup writer had lacked the mount for 25 s, a shard that lost both replicas loaded its real backup and got `HISTORY_TRIMMED` for ever.

**Cause.** Subscriptions were refused below the cut's trim generation, which follows the hosts' reports. Unreleased code.

**Fix.** They are refused only below the trim generation that the node has confirmed by listing the backups (K194). The outbox's status and its `trim_generation` gauge show that one too.

**Test.** `TestArchiveIsKeptForBackupsThatOnlyTheirHostSees` in `internal/outbox`.

**Cost.** None beyond that of K194.
