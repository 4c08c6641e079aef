# K223: a slot that was created again after a loss of WAL was accepted

Found by an independent tester (a model).

**How it showed.** After a failover to a lagging standby, the administrator created the missing slot. Capture followed it without a copy, skipped the commits before it, and kept those that the failover had lost.

**Cause.** Any slot between the last saved commit and the saved position counted as confirmed by capture. After a loss of WAL, a new slot can lie there.

**Fix.** From the end of the last saved commit on, and beyond the snapshot of a copy, capture confirms the byte before its position, which skips the same commits. WAL records are aligned, so a slot that was created or advanced by hand is at an even position, and capture's at an odd one. On another run of the server, an even position from there on causes a copy. The first fix exempted the end of the last saved commit or copy, and so accepted a new slot exactly there.

**Test.** `TestSlotThatIsCreatedAgainAfterALossOfWALCausesACopy`, `TestNewSlotAtTheEndOfALostStateCausesACopy`, `TestSlotBeyondTheLastCommitSurvivesARestartAndAFailover`.

**Also considered.** Timelines need a new checkpoint format, and miss a cold copy or a base backup that starts without recovery.

**Cost.** On an idle source `confirmed_flush_lsn` can stay one byte behind; `write_lsn` of `pg_stat_replication` is exact. A shutdown of an idle source now waits for a paused or lost capture until `wal_sender_timeout`, 60 s, as that of a busy one already did. A restart of the source causes one needless copy if an earlier version confirmed the slot last, or if the source has not written the slot to its disk since the snapshot of a copy. On idle servers of versions 15 and 17, a crash right after a copy repeated it, and one after 20 s did not.

**Not covered.** A slot that another cluster's capture has confirmed within the lost range is [K316](bug-K316-other-slot-in-lost-wal.md).
