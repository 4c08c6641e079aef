# K78: shortening lease_ttl breaks outstanding leases

**Found by** an independent tester (a model): after the documented restarts with `lease_ttl: 10s`, a lease of 60 s expired after 26 s.

**Cause.** A restarted coordinator raised the floor by its new window, and nothing recorded the old one.

**Fix.** Each coordinator keeps its window in a file. After a start with a shorter one it uses the previous window for that long, and only then records the new one. Replicating the window would also cover a member that returns with an empty disk during the change, but a member of the first release refuses a record of another length, so that needs a negotiated upgrade. Not covered: that case, and shortening the window in the same restart as the upgrade from the first release.

**Test.** `TestShortenedWindowKeepsOutstandingLeases` in `internal/coordinator`.

**Cost.** One new file in a coordinator's directory. History shrinks one previous window later.
