# K1630: a load that waited for another backfill undid live writes

**Found by** the model that fixed K1351, by reading, and then shown on real processes.

**How it showed.** A contract was ended while `genpin load` waited for its store's other backfill, and the load made it active again. An erasure during the check of a `--replace` of a new group was undone likewise.

**Cause.** A store protects only the live writes after the begin generation of its one open backfill.

**Fix.** The command takes a source marker at its start. A backfill that cannot begin at once is given that marker, and the sequencer records it, from format version 5 on.
The bulk partition's leader reads the live mutations from the marker to the begin generation from the log of every set, and leaves their rows, and those of erased entities, out of each chunk.
The result is derived from the log, so a new leader or a resumed load gets the same. A live write that a replacement has removed since does not count.

| Option | Result |
|---|---|
| Refuse instead of waiting | Every load after a replacement fails during the sweep, and its repetition overwrites the same writes |
| Hand the predecessor's begin generation on | The load would then lose to writes that were acknowledged before it started |
| Queue the backfill, and give the stores a second generation | The stores need an unbroken record of deletes across the backfills in between, such as a sweep. That changes every engine and every adapter |
| Filter in the command | Its token cannot read the log, and a resumed load would count other events |
| **Filter in the outbox** | Chosen. No store changes |

Only the last was built. Always sending the marker would be simpler, but every long load would then fail after a failover, once its beginning had been trimmed.
For the same reason the log is not read if no live entry was cut during the wait, as among the loads of an initial load.
[K1802](bug-k1802-load-start-and-repetition.md) later made every load send it, and retains the log instead.

**Cost.** One more call for each load. After a wait with live writes, the leader reads that part of the log once, with the other backfill's chunks in it, and holds 16 bytes of digest for each changed row.
Each cut compares its offsets with the previous ones. Above 4 million rows, or if the log was trimmed (after one to two hours by default), the load fails and cancels its backfills, where it used to overwrite.
Before format version 5 it still overwrites, and warns.

**Tests.** `TestLoadKeepsWhatIsWrittenWhileItWaits` (two sets, with a restart of every outbox node), `TestReplacementOfANewGroupKeepsAnErasureDuringItsCheck`,
`TestWaitingLoadWritesTheRowsThatAReplacementHasRemoved` and `TestLoadThatWaitsLongerThanTheLogIsRetainedFailsOnlyAfterLiveWrites`.
