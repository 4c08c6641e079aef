# K347: after a failover, capture kept a lost commit and skipped new ones

Found by an independent tester (a model) in 1029ae2, an attempt to fix [K316](bug-K316-other-slot-in-lost-wal.md). No release has it.

**How it showed.** An asynchronous standby with a synchronized slot had only the first part of a long record when the primary crashed. After the promotion capture made no copy. It skipped the new primary's first commit and, if the record was a commit, served that commit's lost value as fresh.

**Cause.** Capture confirmed positions anywhere inside a record. A standby synchronizes a slot once it has received the WAL up to the slot's position, but its promotion discards an incomplete record, and writes new WAL from that record's start.

**Fix.** 1029ae2 is reverted. Capture again confirms only the end of a record or the byte before it.

**Test.** `TestSlotIsNotConfirmedInsideARecord` checks that position. It does not stall a standby within a record, as the tester's two scripts do.

**Cost.** K316 is fully open again.
