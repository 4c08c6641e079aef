# K106: the postgres engine stays on a demoted primary

**Found by** an independent tester (a model): after a switchover every reload failed with SQLSTATE 25006 on the same pooled connection.

**Cause.** A reload kept the pools, and an SQL error does not discard a connection.

**Fix.** `Load` resets both pools, new connections must be writable unless the URL sets `target_session_attrs`, and a read that finds the database behind the writer resets the readers.

**Test.** `TestConnectionsLeaveAFormerPrimary` in `internal/store/postgres`.

**Cost.** Each reload reconnects.
