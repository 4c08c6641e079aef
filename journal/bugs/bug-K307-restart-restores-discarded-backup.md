# K307: after a restart of all nodes, a shard restores a discarded backup first

- **Found by** an independent tester (a model), who tested the fix of [K300](bug-K300-backup-above-the-head.md).
- **How it shows.** As K300, but all nodes restart when the replicas lose their disks. They restore the discarded backup although the right one and the archive are intact.
  The outbox halts, and reads get `COORDINATOR_UNAVAILABLE`; none was wrong. After the printed remedy the replicas restore it again.
  It showed in 2 of 2 runs in which the outbox and the other stores started 3 s late, and in 1 of 2 in which all started together.
- **Cause.** From the code: a new leader's directive has head 0 and published generation 0, so `orderBackups` treats all backups alike and takes the newest.
  Afterwards `HeadGeneration` includes `newestDurable`, so that backup no longer counts as above the head.
- **Fix.** The directive has `verified_head_generation`, the higher of the outbox's head and the committed generation, which a new leader knows at once. Shards order backups by it, and skip those that conflict with the terms of [K292](bug-K292-replica-serves-before-the-comparison.md).
- **Test.** `TestDiscardedBackupIsSkippedAfterARestartOfAllNodes`.
- **Cost.** While the outbox is down, a shard prefers an older backup to a valid one above the committed generation, and replays more.
