# K285: the check for a transaction pooler timed out behind a session pooler

Found by an independent tester (a model). It was an unreleased regression of the fix of K266.

**How it showed.** Capture saved nothing if an earlier host of its list did not respond, or if the session pool had 2 backends.

**Cause.** The probe connection started at the first host again, within the connect timeout of the checked connection. Every connection had a probe, so the second needed a third backend.

**Fix.** Over TCP, the probe dials only the checked connection's address. Monitoring, catalog and replication connections skip the check if they reach the address at which the attempt's first connection passed it.

**Not covered.** The additional readers of a copy keep their probes, because their settings determine the saved values. In a full pool they time out, and the copy uses fewer connections.

**Test.** `TestPoolerIsCheckedAfterAnUnavailableHost`, `TestMonitorNeedsOneBackendOfASessionPool`.

**Cost.** If a busy transaction pooler passes the first connection's 8 comparisons by chance, the monitor no longer repeats them.
