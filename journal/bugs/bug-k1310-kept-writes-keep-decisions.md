# K1310: `restore --keep-later-writes` keeps decisions whose entries it lacks

**Found by** a model that tested the operator's tools: a group was switched to a half-loaded replacement. [K1150](bug-k1150-loads-and-replacements.md) had fixed that case. The others were found by reading.

**Cause.** The kept generations lack the unarchived writes of one set, but had everything that the lost cluster had derived from those.

| What was kept | Fix |
|---|---|
| The reverse of a skipped edge, which the internal backfill had copied. Its repetition deletes nothing | The restore leaves out that backfill's chunks after the first skipped write |
| The end of an initial load that lacks skipped writes | The cluster stays in its initial load, and the command says so |
| A replacement in a slot whose sweep had not seen a row, because a skipped write had deleted that | The restore ends before that replacement, and reports the rest as discarded |
| A backfill that may lack chunks was not named if another of its store had followed | The manifest lists all that ended after the first skipped write |

**Cost.** If a set's archive is behind by a sweep and a whole further replacement of the same group, the writes after that are discarded.

**Tests.** `internal/outbox/restore/later_decisions_test.go` has one for each row.
