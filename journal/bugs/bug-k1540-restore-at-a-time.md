# K1540, K1542: `restore --at TIME` restores another time

**Found by** a model that tested backups on S3. The restored cluster had writes from up to 1 s after the time (K1540). If S3 had been unavailable at that time, it lacked the writes of the whole outage, although they were archived (K1542).

**Cause.** The time of a generation was that of its segment's upload. S3 rounds that down to a second, and an upload can be arbitrarily late.

**Fix.** Each cut records the wall clock of the leader that proposes it. The restore searches the segments for the last complete generation at or before the time, and refuses a time within a gap.
A segment of an earlier release has no such times, and counts from the end of the second of its upload. So K1542 remains for times before the upgrade.

Refusing a late upload would have needed a threshold, and cannot tell an outage from an idle cluster.

**Cost.** 10 bytes in each cut, and one read of the clock. The restore reads about a dozen more segments. It now trusts the clocks of outbox set 0 instead of the bucket's. Earlier releases ignore the field.

`TestServersDoNotReadTheWallClock` rejected the fix. It now permits the one assignment and the restore's file, and rejects every other use of the field, so no server's behaviour can depend on it.

**Tests.** `TestTimeSelectsAGenerationHoweverLateItWasArchived`, `TestSegmentWithoutTimesDoesNotCountBeforeItsUpload`.
