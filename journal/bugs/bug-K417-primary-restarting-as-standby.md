# K417: a primary that restarted as a standby made the selection of a former primary final

Suspected by an independent tester (a model), and reproduced by a developer (a model) with separate processes. It was a gap in the fix of [K370](bug-K370-capture-stays-with-only-reachable-primary.md).

**How it showed.** After a failover, the former primary ran unfenced. The new one crashed and restarted as a standby, as it does under a cluster manager such as Patroni. Capture copied the former primary's old rows, and they counted as fresh.

**Cause.** Any standby counted as a server that cannot be the application's primary, which ended the refusal of the lower timeline and all further comparisons.

**Fix.** A standby counts so only if its control file has the selected server's system identifier, and either its timeline, or a lower one while a WAL receiver runs. Any other standby counts as unreachable.

**Not covered.** If capture's role may not read the control file's functions or `pg_stat_wal_receiver`, every standby counts as before.

**Test.** `TestPrimaryThatRestartsAsAStandbyKeepsTheSelectionProvisional`, `TestStandbyOnALowerTimelineKeepsTheSelectionProvisional`, `TestStandbyOfTheSelectedServerMakesTheSelectionFinal`.

**Cost.** One query on each standby for a comparison. A listed standby of another system or history has the costs of an unreachable server in K370.
