# K266: a transaction pooler lost or leaked session settings

An independent tester (a model) suspected it. A developer (a model) reproduced it with PgBouncer 1.18 and `ignore_startup_parameters`, with the replication connection routed past it. Without that setting, PgBouncer refuses the connections.

**How it showed.** The application's queries got genpin's `search_path` and failed. With `server_reset_query_always`, capture saved an interval in the server's default style.
Of two replicas with the `postgres` engine, one committed to the other's schema.

**Cause.** Both assumed that a connection has its own backend.

**Fix.** Both refuse the connection before they change a setting. The engine requires that its startup parameters have arrived, because the isolation of its reads depends on them.
Capture sets what it needs itself, so a session pooler still works: behind a proxy, it checks whether a second connection can get its backend. It also reads process ids from the server, since its checks for deadlocks and silence had used the proxy's.

**Not covered.** Capture's check is statistical. In a busy pool it passes wrongly if, 8 times in a row, the first connection gets its backend and the second does not.

**Test.** `TestTransactionPoolerIsRefusedBeforeASettingChanges`, `TestBackendIsIdentifiedThroughASessionPooler`, `TestPoolerIsRefusedBeforeASettingChanges`.

**Cost.** One to four round trips for each new connection. Behind a proxy, capture needs a brief second connection and 32 more. The engine also refuses a session pooler that drops its parameters.
