# K349: the slot of a quiet source stayed before the last saved commit

Found by an independent tester (a model) in 1029ae2, an attempt to fix [K316](bug-K316-other-slot-in-lost-wal.md). No release has it.

**How it showed.** The slot kept all WAL of the last saved transaction, so `max_slot_wal_keep_size` could invalidate it and cause a copy. `pg_upgrade` refused the source, because the slot had a pending commit.

**Cause.** The confirmed position was up to 64 KiB behind the saved one.

**Fix.** 1029ae2 is reverted, for [K347](bug-K347-slot-confirmed-inside-record.md).

**Test.** `TestSlotIsNotConfirmedInsideARecord`.

**Cost.** That of K347.
