# K1981: a load that outlived a rollback of all disks replaced a group by a part of its rows

**Found by** a tester (a model) on real processes. `d64f3d93` has it too.

**How it showed.** All disks and the backup location went back to a moment at which a `load --replace` had staged a tenth of its rows. If the load had only `EndBackfill` left, it reported success, and the group lost the other rows.
If it had chunks left, it repeated them for ever.

**Cause.** A backfill's `begin_generation` and `history_id` survive such a rollback, and `EndBackfill` named nothing else. The load took every `SEQUENCE_GAP` for a chunk that had overtaken its predecessor.

**Fix.** `EndBackfillRequest` has `min_next_sequence`, which `load` and `backfill` send. Checking the response would be too late for a replacement, and a call before the end would leave a window.
After a gap, the load waits until the chunk's predecessor is acknowledged, and tries once more. Its repetition continues at the rollback's position.

**Cost.** None. A caller that omits the field, or a leader of `d64f3d93`, behaves as before.

**Test.** `TestReplacementAcrossARollbackFailsAndCanBeRepeated`, whose two cases fail without the change of the load.
