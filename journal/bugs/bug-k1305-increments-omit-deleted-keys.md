# K1305, K1306: an incremental backup omits a deleted key

**Found by** a model that tested the storage. With `engine: disk`, a replica that was restored from an increment served retracted documents again.

**Cause.** An increment replaces only the keys of which it has a version. The engine dropped a key's collected tombstones whenever the key had a newer entry, but an export need not have that entry:
- K1305: it is above the export's generation, because a flush ran during the backup.
- K1306: it is the row of a vector that is dropped later, and the row filter removes it.

Verification only read the increment back, so it could not notice.

**Fix.**
- Only an entry at or below the floor stands in for a tombstone. Every open or later export has that entry, or a newer one.
- The row filter leaves a collected tombstone in place of a removed row.
- An increment counts only if it and its ancestors have the rows of the shard. Otherwise a full backup replaces it. See [the design](../checked-increments.md).
- An increment of format version 4 still restores, but is no parent. From version 5 on, a shard that retains one writes full backups at once.

**Cost.** An increment now reads the whole shard and its chain: 0.9 s instead of 0.09 s for 125 MB, where a full backup takes 2.3 s. During an upgrade all backups are full ones, and a `disk` shard writes up to two more after it. Reads and appends are unchanged.

**Tests.** `TestEveryBackupEqualsTheFullExport` fails without either change of the engine. Also `TestIncrementThatDoesNotRestoreTheShardIsRefused`, `TestFullBackupReplacesAnIncrementOfADamagedParent`,
`TestUncheckedIncrementRestoresButIsNoParent` and `TestUncheckedIncrementsAreReplacedAtOnce`.
