# K348: with a read-only role, capture returned to a fenced former primary

Found by an independent tester (a model), as the rest of [K322](bug-K322-capture-returns-to-former-primary.md).

**How it showed.** Capture's role had `default_transaction_read_only = on`. After a failover the former primary, first in the list, started with that setting for the whole server. Capture restarted, copied its old rows, and they counted as fresh.

**Cause.** `pg_settings` shows only the source with the highest priority, so the role's setting hid the server's, and capture took the first server outside recovery.

**Fix.** Whenever capture chooses a new server, it takes the reachable primary with the highest timeline, or the first of several. Its checkpoint has the timeline. With several servers, it refuses one on a lower timeline unless that is known to accept writes, so it also waits while the new primary is down.

[K362](bug-K362-capture-prefers-promoted-fenced-standby.md) has since replaced the choice by timeline, and its tests, with a refusal.

**Not covered.** Capture stays with a server until it cannot reach it or that restarts. So it stays with a former primary that it took while no newer one was reachable, if that is unfenced, or if the fence is hidden and capture has never followed the newer one.

**Test.** `TestRestartPrefersTheHighestTimeline`, `TestReadOnlyRoleWaitsForTheServerWithTheSavedTimeline`, `TestTimelineIsAnOptionalSuffixOfTheCheckpoint`. `TestRestartedServerLosesItsPreference` required the return to a lower timeline; it now promotes the first server before it expects capture there.

**Cost.** 4 bytes in each checkpoint, which earlier versions ignore. At its start and after a restart or failover of the source, capture also connects to the later servers of the list, and waits one connect timeout for each that drops packets.
Of two writable primaries, capture takes the one that was promoted last, even if other clients take the first. To return to a lower timeline with a read-only role, the list must have only that server.
