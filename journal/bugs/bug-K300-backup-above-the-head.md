# K300: a shard restores a discarded backup above the outbox's head

- **Found by** an independent tester (a model), who tested the fix of [K277](bug-K277-backup-ahead-of-the-archive.md).
- **How it showed.** A rollback left a backup of generation 25, and the shard lost both replicas at generation 21. They restored it, 200 of 200 reads had a discarded node, and the outbox halted.
- **Cause.** Neither the archive nor the outbox has a term to compare above the head.
- **Fix** (`orderBackups` in `internal/store/shard/recovery.go`). A shard tries the backups above the coordinator's head last. It does not skip them, because that head can be stale.
  If it restores a discarded one for lack of another, the outbox halts. The shard refuses reads as in [K299](bug-K299-replica-ahead-of-the-outbox.md) only if the outbox refuses its subscription.
- **Test.** `TestBackupAboveTheHeadIsRestoredLast`.
- **Cost.** With a stale head, a shard restores the older backup and replays more generations.
- **Not covered.** A host with several shards can serve the discarded backup ([K306](bug-K306-host-serves-discarded-backup.md), fixed later). After a restart of all nodes, that backup can still be restored first ([K307](bug-K307-restart-restores-discarded-backup.md), fixed later).
