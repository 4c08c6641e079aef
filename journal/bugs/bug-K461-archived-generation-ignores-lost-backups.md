# K461: the archive's gauge rises while nothing can be restored

- **Found by** an independent tester (a model), in the fix of [K449](bug-K449-archived-generation-falls-back-after-a-removal.md).
- **How it shows.** One shard's backups are deleted after the log and the archive were trimmed. `genpin restore` refuses, while `genpin_outbox_archived_generation` rises.
- **Cause.** A node does not list the backups while its trim generation is confirmed. After a restart it does, and counts failures, but K449's fix makes the gauge start at the head's trim generation. Only between K423 and K449 did it show 0 in that second case.
- **Fix.** A node lists the backups at least every 30 archive intervals, normally a minute. While a shard lacks its reported backups, the gauge starts at the oldest backup that exists instead of the head's trim generation, and failures are counted. Undoing K449 would have made the gauge fall without a fault.
- **Test.** `TestLostBackupsEndTheArchivedGeneration` in `internal/outbox`.
