# K133: a restore discards all that set 0 acknowledged after another set was lost

**Found by** an independent tester (a model): 20 of 20 appends, acknowledged and archived up to 32 s before the stop, were missing after the documented restore.

**Cause.** A restore reached only the generations that every set had archived, and nothing bounded how far set 0 went on. Unreleased code.

**Fix.**
- The cuts in the longest archive show whether another set had entries in the generations that it did not archive. The restore continues that set's archive with empty generations, up to the first in which it had one.
- An outbox node refuses events with `OUTBOX_UNAVAILABLE` once it has found no serving node in another set for about 2 s. A first version took 17 s.

**Not fixed.** If the lost set had a write that it had not archived, the restore ends before it, and so loses what the other sets acknowledged in those 2 s too. Restoring further would break P7. Refusing at the first failed check would turn every failover into an outage of all appends, and still leave a window. Only acknowledging after the archive would close it, at seconds for each append.

No fix is left to try. Let the lost set acknowledge A, and another set then B. P7 forbids B without A, so B survives only if A has a copy outside its set before B is acknowledged:
- The archive is that copy at seconds for each append. Another set is that copy at the price of sending every event to two sets, whose purpose is to divide the load.
- The stores usually have A within milliseconds, but not always, and never its stream position. A restore from them would make the producer apply A twice.

The loss of a whole set is outside the fault model, whose bound on this loss holds. An `OpenStream` counts as a write, because it has a cut.

**Tests.** `TestRestoreContinuesUntilTheFirstUnarchivedWriteOfALostSet` in `test/restore`, and `TestAppendsStopWhileAnotherSetIsLost` in `internal/outbox`. `test/knownissues` shows the remainder.

**Cost.** Availability: with several sets, a set without a serving node for 2 s stops all appends, which could not be published anyway. Five health checks a second for each other set.
