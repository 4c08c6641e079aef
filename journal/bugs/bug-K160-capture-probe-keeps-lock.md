# K160: a paused capture blocked DDL on a partitioned table

Found by a developer, when the differential test hung once.

**How it showed.** `CREATE TABLE ... PARTITION OF` waited without end beside a paused capture.

**Cause.** A probe ended its transaction, and with it its lock, in a second round trip.

**Fix.** The probe's batch includes the `COMMIT`.

**Test.** `TestPausedCaptureKeepsNoLockOnAPartitionedTable`.

**Cost.** None.
