# K108: a role's statement_timeout fails backups and restores

**Found by** an independent tester (a model): with `statement_timeout = 500ms` no backup and no restore finished.

**Cause.** A backup is one `SELECT` and a restore one `COPY`, and the session kept the role's timeouts.

**Fix.** Sessions set the statement, lock, transaction and idle timeouts to 0. The writer keeps its own idle-in-transaction timeout.

**Test.** `TestSlowStatementOutlastsWatchdogAndRoleTimeouts` in `internal/store/postgres`.

**Cost.** Three more round trips for each new connection. The same setup closes the engine's share of K76: `search_path` is `pg_catalog` until the schema's owner has been checked, since a database owner could create the schema first and put functions in it (`TestSchemaOfAnotherRoleIsRefused`).
