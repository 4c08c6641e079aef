package mvcc

import (
	"encoding/binary"
	"sync/atomic"
)

// RowFilter removes from a disk engine's files what no readable generation needs, although no mutation has replaced it.
type RowFilter struct {
	// Generation is the newest one at which such data has ended. It must not be above the floor, and it rises with each
	// new filter, which must remove whatever the previous one did.
	Generation uint64
	// FilterValue returns the part of a put's value that stays, or false if the row goes. It runs in a Flush.
	FilterValue func(key, subkey, value []byte) (kept []byte, isKept bool)
}

// diskErasure is the progress of a disk engine in removing replaced and deleted data from its files.
type diskErasure struct {
	requestedGeneration, erasedGeneration atomic.Uint64
	// flushedFloor is the floor of the last complete Flush.
	flushedFloor atomic.Uint64
	filter       atomic.Pointer[RowFilter]
	// filteredBytes and filteredCount are what filters have removed from the newest versions. The writer's counters
	// include that, and take a version that it replaces during a Flush for unfiltered, so the difference is an estimate.
	filteredBytes, filteredCount atomic.Int64
}

// RequestErasure makes the following flushes compact, each a bounded amount, until GetErasedGeneration has reached
// generation. CanFreeSpace holds while they can advance. It is safe for concurrent use, and is not durable.
func (e *DiskEngine) RequestErasure(generation uint64) {
	e.erasure.requestedGeneration.Store(generation)
}

// GetErasedGeneration returns a generation such that no segment or cached block holds a value that was replaced or deleted
// at or below it, nor the key of such a deletion. It is 0 until the first Flush. It stays at or below the floor, and below
// each tombstone that a backfill or RememberChanges keeps. It is safe for concurrent use.
func (e *DiskEngine) GetErasedGeneration() uint64 { return e.erasure.erasedGeneration.Load() }

// SetRowFilter applies filter to whatever later flushes write, and makes the older segments due for the next erasure.
// It must be called again after each load, before the first Freeze.
func (e *DiskEngine) SetRowFilter(filter RowFilter) { e.erasure.filter.Store(&filter) }

func (e *DiskEngine) getRowFilter() RowFilter {
	if filter := e.erasure.filter.Load(); filter != nil {
		return *filter
	}
	return RowFilter{}
}

// lowerGeneration sets *oldest, in which 0 means none, to generation if that is older.
func lowerGeneration(oldest *uint64, generation uint64) {
	if *oldest == 0 || generation < *oldest {
		*oldest = generation
	}
}

// isAtOrBelow reports whether generation, in which 0 means none, is at or below limit.
func isAtOrBelow(generation, limit uint64) bool { return generation != 0 && generation <= limit }

// getErasedGeneration returns a generation such that s has nothing that ended at or below it. It ignores the tombstones
// above tombstoneLimit. filterGeneration is that of the RowFilter.
func (s *segment) getErasedGeneration(filterGeneration, tombstoneLimit uint64) uint64 {
	erased := uint64(maxGeneration)
	if s.oldestReplacement != 0 {
		erased = s.oldestReplacement - 1
	}
	if isAtOrBelow(s.oldestTombstone, tombstoneLimit) {
		erased = min(erased, s.oldestTombstone-1)
	}
	if s.filterGeneration < filterGeneration {
		// The engine does not know the generations of the earlier filters.
		erased = min(erased, s.filterGeneration)
	}
	return erased
}

// isErasureDue reports whether s holds the requested erasure back, with anything that a compaction removes.
func (p compactionPolicy) isErasureDue(s *segment) bool {
	return s.getErasedGeneration(p.filterGeneration, min(p.collectedTombstones, p.rememberedGeneration)) < p.erasureGeneration
}

// getPendingErasure returns the requested generation as far as the floor allows, or 0 if that is erased.
func (e *DiskEngine) getPendingErasure() uint64 {
	generation := min(e.erasure.requestedGeneration.Load(), e.floor.Load())
	if generation <= e.GetErasedGeneration() {
		return 0
	}
	return generation
}

// recordErasure follows the removal of the flush's obsolete files.
func (f *Flush) recordErasure() {
	erased := f.floor
	for _, s := range f.engine.view.Load().segments {
		erased = min(erased, s.getErasedGeneration(f.filter.Generation, maxGeneration))
	}
	erasure := &f.engine.erasure
	erasure.erasedGeneration.Store(max(erased, erasure.erasedGeneration.Load()))
	erasure.flushedFloor.Store(f.floor)
}

// getTombstoneGeneration returns the generation of the tombstone whose key the entry of a node at height has, or 0.
func (n *nodeEntry) getTombstoneGeneration(height int) uint64 {
	if height > 0 {
		generation, _ := binary.Uvarint(n.value[locationBytes:])
		return generation
	}
	if n.isTombstone() {
		return n.generation
	}
	return 0
}

// filterEntries applies the filter to the newest entries of a leaf, and returns those that stay.
//
// A removed row may be the only entry that shows a change of its key, because dropTombstones has removed older ones in its
// favour. So it becomes a collected tombstone that is at least as new as those, and dropTombstones decides whether that stays.
func (r *rewriter) filterEntries(entries []nodeEntry) []nodeEntry {
	if r.filter.FilterValue == nil {
		return entries
	}
	erasure := &r.engine.erasure
	kept := entries[:0]
	for _, entry := range entries {
		length := len(entry.value)
		if r.filterVersion(&entry, &entry) {
			erasure.filteredBytes.Add(int64(length - len(entry.value)))
			kept = append(kept, entry)
		} else {
			erasure.filteredBytes.Add(int64(len(entry.key) + len(entry.subkey) + length))
			erasure.filteredCount.Add(1)
			if generation := min(entry.generation, r.collectedTombstones); generation != 0 {
				kept = append(kept, nodeEntry{key: entry.key, subkey: entry.subkey, generation: generation, flags: flagDelete})
			}
		}
	}
	return kept
}

// filterVersion replaces the value of version, which belongs to the subkey of newest, and reports whether the row stays.
func (r *rewriter) filterVersion(newest, version *nodeEntry) (isKept bool) {
	if r.filter.FilterValue == nil || version.isTombstone() {
		return true
	}
	version.value, isKept = r.filter.FilterValue(newest.key, newest.subkey, version.value)
	return isKept
}
