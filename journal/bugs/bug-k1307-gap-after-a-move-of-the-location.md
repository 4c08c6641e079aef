# K1307: a move of the backup location leaves a gap

**Found by** a model that tested the operator's tools. After the documented move, a restore returned the state at the time of the copy for up to an hour, and status showed nothing.

**Cause.** Between the copy and their restarts, the outbox nodes archive to the old location and trim their logs. The new archive continues after a gap, and nothing asked for the backups that make that harmless.
A location that is put back from a copy, or replaced by an empty one, has the same gap.

**Fix.**
- Each host that writes backups lists the archive every 10 s. A shard writes backups at once until both retained ones follow the last gap.
- The outbox nodes report a gap after any shard's newest backup, which `genpin status` prints as `backup location`.

The outbox could have told the hosts instead. That needs a field in the cuts or the directives, and would describe the outbox's location, which differs from the host's during a move.

**Cost.** One listing of each set's archive for each host in 10 s, and one of a shard's backups whenever the archive's start changes.

**Tests.** `TestGapOfTheArchiveMakesBackupsDue`, `TestStatusShowsAGapUntilEveryShardHasALaterBackup`.

**A regression.** On a location that hangs, the new listing waited 30 s before each failed backup, so `GenpinBackupsFailing` fired after 120 s instead of 60. A shard whose backups fail now leaves the listing out, which gives at most 90 s.
