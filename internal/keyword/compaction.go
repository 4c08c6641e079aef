package keyword

import "slices"

const droppedRow = -1

func (s *segment) countKeptRows() int { return len(s.rows) - s.expiredCount }

func (s *segment) isMostlyExpired() bool { return 2*s.expiredCount > len(s.rows) }

// selectSourcesLocked returns the segments that the next compaction replaces with one: a segment that is due, and the
// others that fit beside it and are not larger. So a row is copied a logarithmic number of times.
func (x *Index) selectSourcesLocked() (sources []*segment) {
	sealed := slices.DeleteFunc(slices.Clone(x.listSegments()), func(s *segment) bool { return s == x.tail })
	due := slices.IndexFunc(sealed, func(s *segment) bool {
		needsPurge := s.expiredCount > 0 && s.packedFloor < x.purgedFloor
		return !s.isPacked || s.isMostlyExpired() || needsPurge
	})
	if due < 0 {
		return nil
	}
	sources = append(sources, sealed[due])
	rowCount := sealed[due].countKeptRows()
	byteCount := sealed[due].countBytes()
	others := slices.Delete(sealed, due, due+1)
	slices.SortFunc(others, func(a, b *segment) int { return a.countKeptRows() - b.countKeptRows() })
	for _, other := range others {
		fits := rowCount+other.countKeptRows() <= maxSegmentRows && byteCount+other.countBytes() <= 2*maxSegmentBytes
		if fits && other.countKeptRows() <= 2*rowCount {
			sources = append(sources, other)
			rowCount += other.countKeptRows()
			byteCount += other.countBytes()
		}
	}
	return sources
}

// PurgeExpiredRows drops every row that has expired so far, and the terms that only those have, in the background.
func (x *Index) PurgeExpiredRows() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.purgedFloor = x.floor
	if variants := x.format4Variants.Load(); variants != nil {
		variants.PurgeExpiredRows()
	}
	if x.tail != nil && x.tail.expiredCount > 0 {
		x.tail = nil
	}
	x.startCompactionLocked()
}

func (x *Index) startCompactionLocked() {
	if x.isCompacting {
		return
	}
	if sources := x.selectSourcesLocked(); sources != nil {
		x.isCompacting = true
		go x.compact(sources, x.floor)
	}
}

// compact replaces sources with a segment of their rows that are visible at or above floor.
func (x *Index) compact(sources []*segment, floor uint64) {
	merged, rowMaps := mergeSegments(sources, floor)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	// Rows may have been deleted meanwhile.
	for number, source := range sources {
		for index, mergedIndex := range rowMaps[number] {
			if deleted := source.rows[index].deleted.Load(); mergedIndex != droppedRow && deleted != notDeleted {
				merged.rows[mergedIndex].deleted.Store(deleted)
				merged.deletions = append(merged.deletions, deleted)
			}
		}
	}
	slices.Sort(merged.deletions)
	segments := slices.DeleteFunc(slices.Clone(x.listSegments()), func(s *segment) bool { return slices.Contains(sources, s) })
	if len(merged.rows) > 0 {
		segments = slices.Insert(segments, 0, merged)
	}
	x.segments.Store(&segments)
	x.isCompacting = false
	x.startCompactionLocked()
}

// mergeSegments also returns, for each row of each source, its index in merged or droppedRow.
func mergeSegments(sources []*segment, floor uint64) (merged *segment, rowMaps [][]int32) {
	merged = newSegment()
	merged.isPacked = true
	merged.packedFloor = floor
	for _, source := range sources {
		rowMap := make([]int32, len(source.rows))
		for index := range source.rows {
			rowMap[index] = droppedRow
			if kept := &source.rows[index]; kept.deleted.Load() > floor {
				rowMap[index] = int32(len(merged.rows))
				merged.appendRow(source.getRowBytes(index), source.lengths[index], kept.created, notDeleted)
			}
		}
		rowMaps = append(rowMaps, rowMap)
	}
	visitKeptPostings := func(visit func(list *postingList, kept posting)) {
		for number, source := range sources {
			for index := range source.lists {
				var list *postingList
				for _, old := range source.getPostings(&source.lists[index]) {
					mergedRow := rowMaps[number][old.getRow()]
					if mergedRow == droppedRow {
						continue
					}
					if list == nil {
						listIndex := merged.obtainList(source.getKey(&source.lists[index]))
						list = &merged.lists[listIndex]
					}
					visit(list, newPosting(int(mergedRow), old.getCount(), old.getLength()))
				}
			}
		}
	}
	visitKeptPostings(func(list *postingList, _ posting) { list.capacity++ })
	var postingCount uint32
	for index := range merged.lists {
		merged.lists[index].start = postingCount
		postingCount += merged.lists[index].capacity
	}
	merged.postings = make([]posting, postingCount)
	visitKeptPostings(merged.appendPosting)
	return merged, rowMaps
}
