# K306: a host with two shards serves a discarded backup above the head

- **Found by** an independent tester (a model), who tested the fix of [K300](bug-K300-backup-above-the-head.md).
- **How it shows.** After a rollback, the only backup of shard 0 was a discarded one of generation 25, and shard 1 restored generation 21.
  At generation 21, 15 of 30 reads lacked an acknowledged node and 9 of 30 had a discarded one, in 2 of 2 runs. That breaks P1, P2 and READ-5. The outbox halts, and the printed remedy changes nothing.
- **Cause.** Shards of a host that are at most 8 generations apart subscribe from the lowest. The outbox refuses nothing, so `RecordOutboxHead` is never called. With a backup of generation 35, the shard refuses reads.
- **Fix.** A shard restores no checkpoint that conflicts with the published terms of [K292](bug-K292-replica-serves-before-the-comparison.md), and refuses reads of such data.
  A shard that the outbox has not confirmed joins no subscription from a lower generation (`groupCandidates`), so the outbox refuses it if it is ahead.
- **Tests.** `TestHostWithTwoShardsDoesNotRestoreADiscardedBackup`, `TestUncomparedShardSubscribesFromItsOwnGeneration`.
- **Cost.** After a start, a host has one subscription for each generation of its shards, until the outbox has answered. A shard whose only backup is discarded replays the outbox, and stays unavailable if that is trimmed.
