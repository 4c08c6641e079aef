// Package erasure has the rules by which an entity is erased, and by which deleted and replaced values leave the
// cluster's files. It reads no clock.
//
// # Erasing an entity
//
// The outbox writes blind, so it cannot know an entity's rows. It converts the event to one erasure mutation for the
// entity's feature shard, one for its document shard, and one for every graph shard, because an edge or a unique key that
// leads to the entity can be on any. A host replaces each by the deletes of the rows that it has at that point of the
// log, before the commit (Expand). So no engine, commit log or checkpoint knows of erasures, and replicas agree.
//
// A graph shard has no index by target, so it finds the rows by a scan, and applies nothing meanwhile. The call Erase
// therefore has the hosts scan first, in the background, and appends the event once they have the rows (Watchlist).
//
// A backfill may have read its source before the erasure, and write the entity's rows afterwards. While one is open, Expand
// therefore stores an exclusion for each erased key: a row with its digest, under a key that no item has. It leaves out the
// backfill's puts of an excluded key's rows, and deletes the exclusions in the generation that ends the backfill. Before
// format.V5 the digests are a list in the shard's control. The generation that raises the format turns them into rows.
//
// # Rounds
//
// A deleted value is still in logs, checkpoints, segments, the archive and backups. Twice in each erasure_deadline the
// sequencer begins a round, with a generation R that has no events (AdvanceSchedule). Every holder then removes what was
// deleted or replaced at or before R, and reports that it has:
//
//   - A partition's leader commits a boundary entry. Each member begins a new log file with it, and takes a snapshot
//     there, so ordinary trimming removes all earlier files.
//   - A host waits until it has collected through R, begins a new commit log file, and replaces its checkpoints and segments.
//     It is also a holder while it has data of no shard, or does not report and is not drained.
//   - A shard's backup writer writes full backups until the older ones are no longer retained. So no backup is removed
//     that ordinary retention would keep.
//   - The archive begins a segment with R, and ordinary trimming removes the earlier ones once the backups have passed it.
//
// R is replicated, and a holder derives from its files whether it has finished. So no holder needs a clock, and one that
// was down catches up when it returns. The only clock is the sequencer's: it adds the monotonic time that has passed to
// the schedule, in a cut. Those cuts also give an idle cluster the generations that backups and trimming wait for.
//
// The sequencer's leader polls the holders (BuildStatus), and records R as erased once none is left. A holder that is
// down stops that, but does not stop later rounds on the others. A slow holder finishes its round before it takes the
// newest, and the schedule keeps the oldest unfinished one too, so rounds are recorded however long they take.
package erasure
