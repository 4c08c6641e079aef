# K322: capture returns to the former primary

Found by an independent tester (a model).

**How it showed.** After a failover, the first listed server restarted outside recovery, read-only or not. At the next catalog change capture copied its old rows, and they counted as fresh.

**Cause.** Capture replaced the check of `target_session_attrs` by its own, which refused only a standby. Every attempt started at the first host.

**Fix.** `target_session_attrs=read-write` applies. Without that parameter, a list of several servers skips those that are read-only for all roles.
An attempt stays with the previous server while that is reachable and has not restarted.

**Also considered.** Always preferring the previous server would follow it when it is the one that returns unfenced.

**Not covered.** If two servers accept writes, and capture restarts or loses its server, it took the first one, as libpq does, until [K348](bug-K348-role-setting-hides-fence.md).

**Test.** `TestCatalogChangeDoesNotReturnToTheFormerPrimary`, `TestRestartSkipsAReadOnlyFormerPrimary`, `TestRestartedServerLosesItsPreference`, `TestReadOnlyServersAreRefused`.

**Cost.** With several servers, capture waits while the real primary is read-only, unless the connection string has `target_session_attrs=primary`.
A failover away from a later host that drops packets takes one more connect timeout.
