# K1743: a restart beside a full disk ended every named snapshot

**Found by** a tester (a model), on real processes.

**How it showed.** One replica had a full disk, and its sibling was restarted for 2 s. The snapshot failed for good, with 1.3 KiB of history.

**Cause.** Snapshots may hold no history if no replica has room, and only connected replicas with loaded data counted.

**Fix.** A replica that is loading counts, and a disconnected one counts by its last report for a minute.

**Cost.** If the sibling is lost, the full replica keeps the snapshots' history for a minute longer.

**Limit.** By reading, a new coordinator leader does not know a sibling that is down during its election.

**Test.** `TestSnapshotOutlastsARestartBesideAFullDisk`.
