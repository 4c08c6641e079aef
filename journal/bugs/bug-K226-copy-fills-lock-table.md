# K226: a copy of many partitions filled the source's lock table

Found by an independent tester (a model).

**How it showed.** With 2,200 partitions every attempt failed with `out of shared memory`, and so did some statements of the application.

**Cause.** Each of 8 connections locked every leaf, and kept the planner's locks on the indexes.

**Fix.** A rollback to a savepoint releases the index locks after each plan and each chunk. A copy uses only as many connections as keep its locks within the size of the lock table, which is `max_locks_per_transaction` for each server process and prepared transaction. If one would exceed that, capture refuses the copy and names the setting.

**Test.** `TestCopyOfManyPartitionsLeavesRoomInTheLockTable`, `TestCopyThatExceedsTheLockTableIsRefused`.

**Cost.** One more round trip for each chunk. With PostgreSQL's defaults, a copy of more than about 1,000 leaves has fewer than 8 connections. The table can grow into spare shared memory, so a copy just above its size is refused although it might have ended.
