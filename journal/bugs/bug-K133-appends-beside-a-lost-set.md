# K133: a restore discards all that set 0 acknowledged after another set was lost

**Found by** an independent tester (a model): 20 of 20 appends, acknowledged and archived up to 32 s before the stop, were missing after the documented restore.

**Cause.** A restore reached only the generations that every set had archived, and nothing bounded how far set 0 went on. Unreleased code.

**Fix.**
- The cuts in the longest archive show whether another set had entries in the generations that it did not archive. The restore continues that set's archive with empty generations, up to the first in which it had one.
- An outbox node refuses events with `OUTBOX_UNAVAILABLE` once it has found no serving node in another set for about 2 s. A first version took 17 s.

**Not fixed.** If the lost set had a write that it had not archived, the restore ends before it, and so loses what the other sets acknowledged in those 2 s too. Restoring further would break P7. Refusing at the first failed check would turn every failover into an outage of all appends, and still leave a window. Only acknowledging after the archive would close it, at seconds for each append.

**No restore can fix it.** Let the lost set acknowledge A, and another set then B, before A has left its set. Take two runs that differ only in a value in A. Cuts have only offsets and sizes, so the surviving disks and the
archive are equal, and a restore gives one state for both. P1 requires B in it, and P7 then requires A, which is wrong in at least one run. The stores usually have A within milliseconds, but not always, and never its stream position.

**Tried: acknowledging later.** So B may be acknowledged only once A has a copy outside its set. A prototype answered an append once every set's archive had its generation:

| Two sets, default settings | Now | Prototype |
|---|---|---|
| The script in `test/knownissues` | 3 of 3 acknowledged appends lost | None acknowledged after the loss |
| Median of 10 consecutive appends | 16 ms | 2.0 s |
| Appends while `backup_url` fails | Go on | Stop, so `TestLogKeepsWhatIsNotArchivedOrNotDelivered` and `TestLostArchiveBeginsWithTheOldestGenerationOfTheLog` time out |

It was not kept. A shorter archive interval would lower the latency, but every append would still depend on the backup location. The other possible copy is in another set, which was not built: that is a second replication
protocol, and a restore that reads disks.

The loss of a whole set is outside the fault model, whose bound on this loss holds. An `OpenStream` counts as a write, because it has a cut.

**Tests.** `TestRestoreContinuesUntilTheFirstUnarchivedWriteOfALostSet` in `test/restore`, and `TestAppendsStopWhileAnotherSetIsLost` in `internal/outbox`. A restore now [reports the remainder, and can keep it](../restore-discards-and-retries.md).

**Cost.** Availability: with several sets, a set without a serving node for 2 s stops all appends, which could not be published anyway. Five health checks a second for each other set.
