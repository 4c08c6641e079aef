# K105: a silent writer connection is never given up

**Found by** an independent tester (a model): behind a proxy that dropped its connections silently, the replica held publication back for good.

**Cause.** The writer's calls had no timeout.

**Fix.** A watchdog closes the connection after four 2 s intervals in which no bytes moved, no restore was waiting for its source, and `pg_stat_activity`, asked over another connection, did not show the session working. The pool's pings and the session setup have timeouts. A fixed timeout was rejected: rebuilding the garbage table after a restore is silent for as long as the shard is large, and would be repeated without end.

**Test.** `TestSilentWriterConnectionIsReplaced` and, for the opposite case, `TestSlowStatementOutlastsWatchdogAndRoleTimeouts` in `internal/store/postgres`.

**Cost.** One timer for each transaction. Publication resumed after 12.6 s in the reproduction. A long statement is also given up if no reading connection answers for all four intervals.
