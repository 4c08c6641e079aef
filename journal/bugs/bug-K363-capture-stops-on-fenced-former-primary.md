# K363: capture stopped for good on a fenced former primary

Found by an independent tester (a model), as the rest of [K348](bug-K348-role-setting-hides-fence.md).

**How it showed.** With a read-only role, a column was added after a failover, and the former primary started fenced. When the new primary restarted, capture stopped with `column "w" does not exist`, and never returned.

**Cause.** The timeline was checked after the catalog. An earlier error left the former primary as the previous server, which each retry then took again.

**Fix.** `connectPrimary` checks the timeline before it records the server. Once both servers run, the refusal of [K362](bug-K362-capture-prefers-promoted-fenced-standby.md) applies until the former primary stops or becomes a standby.

**Test.** `TestReadOnlyRoleWaitsForTheServerWithTheSavedTimeline`.

**Cost.** One more call to the cluster when capture chooses among several listed servers.
