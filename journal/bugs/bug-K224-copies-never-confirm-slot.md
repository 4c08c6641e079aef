# K224: the slot was never confirmed while every attempt was a copy

Found by an independent tester (a model).

**How it showed.** Beside a job that truncated a mapped table during every copy, readers were current, but the source's WAL grew without bound.

**Cause.** Only a replication connection confirmed positions, and only those that its own attempt had saved. A copy is saved after that connection has closed.

**Fix.** After a copy is saved, capture calls `pg_replication_slot_advance` on the connection that read it.

**Test.** `TestCopyAdvancesTheSlot`.

**Also considered.** Confirming at the start of the next replication connection fails if no attempt opens one.

**Cost.** The source reads the WAL up to the snapshot once more, without decoding its rows.
