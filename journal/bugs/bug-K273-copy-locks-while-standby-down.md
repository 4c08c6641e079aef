# K273: a copy kept its locks while a synchronized standby was down

Found by an independent tester (a model). The fix of K251 had missed it.

**How it showed.** The copy of one of two mapped tables never ended. The next `ALTER TABLE` waited for it, and the application's queries waited behind that.

**Cause.** The copy locks its tables and then reads the other tables' changes from the slot, which sends nothing while a standby of `synchronized_standby_slots` is down.

**Fix.** Such a copy does not begin while one of those slots is inactive, and ends its attempt if one becomes inactive while it reads the slot. The log and the status name the slots.

**Not chosen.** A timeout would end every copy beside a standby that lags by more. So a standby that hangs counts as down only after its `wal_sender_timeout`.

**Test.** `TestCopyReleasesItsLocksWhileASynchronizedStandbyIsDown`.

**Cost.** One query before such a copy, and one each second while it reads the slot.
