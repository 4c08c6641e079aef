# K1193: a replica that stayed behind filled the outbox's disks

**Found** [at full size](../results-carrier.md), where two new replicas replayed the archive, and the outbox's disks lost 3 GiB in 5 minutes.

**Cause.** The logs were kept for every connected replica and every restore, for any length of time. So one slow or hung host could end all appends with `DISK_FULL`.

**Fix.** A replica holds the logs for a minute after it connected, began a restore or was last in sync. From then on it holds only the archive, from which the outbox serves it, as it serves one that was down.

| Option | Why not |
|---|---|
| Release the logs only for a replica that already reads the archive | It leaves the hung host |
| Hold them only for replicas that are in sync | Every rebuild would then end with reads of the archive, and start again if those are slow |
| Trim when the disk is short | By then appends are refused and leaders move. An initial load is paced by that space on purpose |

**Cost.** A replica that is behind for over a minute depends on `backup_url`, and copies a sibling if that fails. The archive still grows for it. Without `backup_url` nothing changes.

**Test.** `TestReplicaThatStaysBehindHoldsOnlyTheArchive`, of the coordinator's state machine. The run at full size was not repeated.
