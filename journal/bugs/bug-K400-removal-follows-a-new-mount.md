# K400: a pending removal deletes the archive of a location that was mounted meanwhile

- **Found by** `TestArchiveOfAnUnknownTermIsKeptUntilItIsMovedAway`, under `-race` on an overloaded machine.
- **How it showed.** Old disks ran without the backup mount. When it returned, the archiver refused the archive of the right disks, but its 8 segments were removed. The directory was then empty, so the old disks began their own archive there.
- **Cause.** The removal is a task of its own, and compared the directory with the latest pin ([K258](bug-K258-archiver-writes-to-an-unchecked-directory.md)). The writing task pins a new directory before it compares its archive, so a removal that was decided for the previous directory passed in the new one. The cached removal limit could cross over in the same way.
- **Fix.** The removal takes the pin of the last directory that passed the comparison, before it lists the backups, and fails in any other. It checks and removes through one directory handle, so a mount between those two steps changes nothing either. The cached limit belongs to one pin.
  A store host has no such task, and always keeps the newest two backups of the directory that it lists.
- **Tests.** `TestPendingRemovalKeepsTheArchiveOfALaterMount` pauses the removal at the new failpoint `outbox.before_segment_removal`, and lost segments without the fix. Also `TestPinnedRepositoryChangesNoOtherDirectory`.
- **A mistake in the first test.** It failed in 1 of 20 runs for another reason. Its setup waited only until the archive's last generation was trimmed, but the log is trimmed in steps, so the term could still be known, and the outbox rightly halted. The setup now waits until a generation of the last term is trimmed. The assertions are unchanged.
- **Cost.** One more `open` for each removed segment.
