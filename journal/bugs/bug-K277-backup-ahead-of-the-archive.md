# K277: a backup that was ahead of the archive survives a rollback

- **Found by** a developer (a model), from reading the code for [K249](bug-K249-backup-of-old-disks.md), and then on processes.
- **How it showed.** The archive ended at generation 5 and a backup had generation 14 when all disks were rolled back to generation 5. Later, `genpin restore`, and a shard that had lost its replicas, had 8 of 8 discarded nodes and 3 of 12 later ones.
- **Cause.** Only the archive is compared with the outbox, and a backup had no term.
- **Fix.** A backup has the [replica's `last_cut`](bug-K276-replica-continues-old-disks.md). The restore (`internal/outbox/restore/term_check.go`) and the shard (`internal/store/shard/term_check.go`) skip one that the archive contradicts, like a damaged one.
  If the shard cannot read that generation in the archive, it restores the backup, and its subscription makes the comparison.
- **Not chosen.** Asking the outbox for the cut failed in the test, because a shard can restore before the outbox has started.
- **Test.** `TestBackupThatWasAheadOfTheArchiveAtARollbackIsSkipped`.
- **Cost.** One listing and one read of a segment for each restore of a shard from a backup. The skipped backup still counts as one of the two that are kept. Backups of earlier releases are not compared.
