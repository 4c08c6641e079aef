# K109: a publication FOR ALL TABLES keeps a postgres replica unavailable

**Found by** an independent tester (a model): PostgreSQL refused every update and delete of the replica's tables.

**Cause.** They had no replica identity.

**Fix.** `Load` gives them one if they lack it, which also migrates existing schemas.

**Test.** `TestTablesWorkInAPublication` in `internal/store/postgres`.

**Cost.** With `wal_level=logical`, deletes log the old key. The migration takes an exclusive lock once; the first release still opens the tables.
