# K251: capture hung after a copy while a synchronized standby was down

An independent tester (a model) suspected it from the code of K224's fix, and the test below confirmed it.

**How it showed.** After a copy was saved, capture did nothing more until the standby returned.

**Cause.** `pg_replication_slot_advance` on a failover slot waits without a limit for every slot of `synchronized_standby_slots`.

**Fix.** Capture first waits up to 5 s for those slots to reach the position. Otherwise it leaves its slot where it is, and logs a warning.

**Test.** `TestCopyEndsWhileASynchronizedStandbyIsDown`.

**Not chosen.** A `statement_timeout` would also end every advance over a long WAL.

**Cost.** One query for each copy. While a standby is down or lags by more than 5 s, each copy takes 5 s longer and does not release WAL.
