# K1802, K1813, K1814, K1771, K1772 and K1803: what the fix of K1630 had left

**Found by** testers (models): K1802, K1803, K1813 and K1814 on real processes, and K1771 by reading. The model that fixed them found K1772.

## K1802: a slow BeginBackfill overwrote live writes

**How it showed.** A proxy held the call for 0.5 s. A contract was ended meanwhile, and the load made it active again.

**Cause.** The load sent its marker only after an error, or if it expected a wait.

**Fix.** It always sends the marker. Under live writes nearly every load then needs a few generations of the log, at its first chunk and after each failover. Two changes keep that from failing long loads:
the sequencer does not raise the trim generation past the marker of such a backfill, and an archive that cannot be read is a transient error.

| Option | Result |
|---|---|
| Only always send the marker | A load whose check outlasted the log failed with `no longer known` |
| Begin again with the marker if the call was slow | Not built. A threshold leaves a window |
| Store the changed rows in the backfill's record | Not built. Every cut repeats that record |
| **Always send it, and retain the log** | Chosen. It removes the load's three guesses of whether it is late |

**Cost.** The archive's segments and the sequencer's cuts stay from the marker until the load ends or expires. The partitions' logs are trimmed as before.
A load under live writes can now wait for `backup_url`, without a message, until its backfills expire after an hour. Appends and reads do nothing more; nothing was timed.
The call that takes the marker can be slow too. No design avoids that, because the cluster learns of a command by a message, so the manual defines the start by the marker.

**Tests.** `TestLoadKeepsWhatIsWrittenDuringItsBeginCall` and `TestBackfillWithASourceMarkerOutlastsAnOutageOfTheArchive`.

## K1813: a load used the backfill of a later one

Two waiting loads of files with one name and size share a backfill's name. If the later one began it, the earlier one could claim it, with the later marker, and overwrite the writes between the two.
A load now skips a backfill whose marker is later than its own, and waits for its end. Test: `TestLoadDoesNotUseTheBackfillOfALaterOneWithTheSameNameAndSize`.

## K1814: a bad row failed a valid load of the same name

With three such loads, a valid one sometimes got `BACKFILL_ENDED`. It failed if the third had begun the next backfill with a later marker, and now waits, as in K1813. The tester's script then failed in 0 of 72 rounds.
The load with the bad row also checked for a claim and cancelled in two calls, so a claim between them was cancelled. It now claims the backfills itself, with the digest 0, and cancels only if that claim is the first.
A load that finds the digest 0 completes the cancellation, and begins others. If that claim gets an error, the backfills are cancelled anyway. It costs a failed load one more call.
Test: `TestLoadOutlastsTheDelayedCancellationOfAnotherWithTheSameName`.

## K1771: a load that waited for its second store let its first backfill expire

Only the check renewed the backfills. Every wait now does. Test: `TestLoadRenewsItsFirstBackfillWhileItWaitsForTheSecond`, which looks for the renewal, and does not wait an hour for the expiry.

## K1772: a marker could precede a write of an earlier epoch

`BeginBackfill` waits for [the epoch's barrier](bug-k1322-discarded-write-overwrites-later-one.md), so that a discarded write cannot win over its chunks. A marker did not, so that write counted as later than the marker.
`CreateSourceMarker` now waits too. After a restart of set 0, markers are therefore unavailable for as long as appends are.
Test: `TestDiscardedWriteDoesNotOverwriteABackfillWithALaterMarker`. Without the fix its chunk was refused, because the generations after the marker were trimmed at once; an overwrite was not observed.

## K1803: the repetition of a load that was killed while it waited (not changed)

**How it shows.** A contract is ended and an entity erased while a load waits for its first backfill. The load is killed and repeated, and undoes both.

**Cause.** A refused `BeginBackfill` changes nothing, so the first command has left no trace. Take a cluster in which that command never ran, with the same live writes, and load the same files as a correction.
The command gets the same answers to all its calls in both cases, and in the second it must overwrite. So no change of the command alone can be right.

| Trace | Why it was not built |
|---|---|
| The files' modification times | A copy changes them, and they are of another clock than the generations |
| A file beside the input | The input may be read-only or on S3, and the repetition may run on another machine |
| A stream named after the load, with the marker | Its name has only the files' names and sizes. It outlives an abandoned load by days, and a later export of the same size would lose to writes that preceded it. It needs a renewal and an expiry |
| A queue of waiting backfills in the sequencer | It knows a load only by its files' names and sizes. A second load of other files, as in K1813, would inherit the first one's marker, and silently lose its rows to writes that preceded it. That needs no fault |
| That queue, with the digest of the rows | It is right from the end of the check on. A command that is killed before it has read its files has left nothing by which to recognize them, so it only shortens the window, for new replicated state with a limit, an owner and an expiry |

None was built, and none closes the window. The manual now says when a repetition continues a load, and that `genpin status` shows it. A load that is interrupted during its check cancels its backfills, so its repetition is new too.

**Test.** `test/knownissues/run K1803`.
