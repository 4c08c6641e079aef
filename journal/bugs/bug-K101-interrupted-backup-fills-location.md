# K101: one kill during a backup fills the location

**Found by** an independent tester (a model): beside two backups and the killed writer's object, a location of the documented size had no room, so every later backup failed.

**Cause.** An unverified object was removed only after two later backups had succeeded.

**Fix.** A writer whose write fails removes the shard's unverified objects, so its next attempt has room. Removing them before every write was rejected: after each change of the writer it would
fail the former one's backup. If a concurrent writer verifies its object between the listing and the removal, the shard keeps the previous backup, which is as far as the outbox was allowed to trim.

**Test.** `TestFailedWriteRemovesWhatCrashedWritersLeft` in `internal/store/backup`.

**Cost.** One failed attempt in a location that is this small.
