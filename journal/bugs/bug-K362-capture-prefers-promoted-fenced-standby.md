# K362: a restart of capture left the primary for a promoted and fenced standby

Found by an independent tester (a model). A regression of the fix of [K348](bug-K348-role-setting-hides-fence.md), never released.

**How it showed.** A standby was promoted in a drill and then fenced, while the primary kept running. Capture had a read-only role or `target_session_attrs=primary`. After a restart it copied the fenced server's old rows, and they counted as fresh.

**Cause.** Capture took the highest timeline, which does not tell where the application writes.

**Fix.** The ranking by timeline is removed. Of several reachable primaries, capture takes the only one that is not known to be read-only. Otherwise it refuses all of them by name, and tries again.
The saved timeline remains for the case that a former primary is the only reachable one.

**Also considered.** Preferring the server of the checkpoint, or the saved timeline, is a guess too: the operator may have fenced that server while capture was stopped.

**Not covered.** [K370](bug-K370-capture-stays-with-only-reachable-primary.md).

**Test.** `TestRestartPrefersTheOnlyWritablePrimary`, `TestReadOnlyRoleRefusesEitherRemainingPrimaryUntilARestart`, `TestServerThatIsListedTwiceIsOnePrimary`, `TestRestartedServerIsRefusedBesideAnotherWritablePrimary`.
`TestRestartPrefersTheHighestTimeline` and `TestRestartedServerLosesItsPreference` required a choice between two writable primaries. `TestRestartWaitsUntilOneOfTwoWritablePrimariesIsFenced` and `TestCatalogChangeKeepsTheFirstServerBesideAnotherPrimary` replace them.

**Cost.** Availability: after a start of capture or the loss of its server, staleness grows while two primaries are writable, or while two run and a setting of the role hides the fence. Released versions took the first of them.
