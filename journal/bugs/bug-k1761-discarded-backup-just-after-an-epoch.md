# K1761: an empty host restored a discarded backup just after a new epoch

**Found by** `TestDiscardedBackupIsNotRestoredIfItIsTheOnlyOne`, once another change had shifted the simulation's timing.

**How it showed.** After a rollback of every disk, the sequencer began an epoch at generation 4. An empty host restored the only backup, of the discarded generation 6, 58 ms later. A gateway that had seen 6 published read it there.
That answer had the content of its generation, but the shard then refused to go on, where it could have replayed the outbox.

**Cause.** The host judges a backup by the coordinator's lineage, and the coordinator had not heard of the epoch yet.

**Fix.** Before it restores a backup above the coordinator's verified head, a host waits up to 2 s for that head to reach it. A directive with such a head has the lineage that decides.

**What remains.** If the coordinator hears nothing from the outbox for that long, the host still restores the backup, because reads can then resume without the outbox.

**Cost.** Those 2 s for each such backup, while the outbox is down.
