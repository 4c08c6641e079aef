package vector

import (
	"time"

	"github.com/bilmora/genpin/internal/predicate"
	"github.com/bilmora/genpin/internal/vector/capped"
)

// recordAttributes are the attributes of a sorted segment with its records in place of its rows. The entries of an
// approximate index name records, so testing one against a filter reads one bit of a bitmap that fits the cache.
type recordAttributes struct{ attributes }

// getRecordAttributes builds its result at the first call, which takes tens of milliseconds for a million rows.
func (s *sortedSegment) getRecordAttributes() *recordAttributes {
	s.byRecordOnce.Do(func() { s.byRecord.translateSegment(&s.segment) })
	return &s.byRecord
}

// prepareRecordAttributes builds those of the live segment, so that no search waits for them.
func (x *Index) prepareRecordAttributes() error {
	pinned, err := x.pinView()
	if err != nil {
		return err
	}
	defer pinned.release()
	pinned.getLive().getRecordAttributes()
	return nil
}

func (r *recordAttributes) translateSegment(source *segment) {
	records := make([]uint32, len(source.rows))
	for row, summary := range source.rows {
		records[row] = uint32(summary.record)
		r.rowCapacity = max(r.rowCapacity, int(summary.record)+1)
	}
	r.members = r.members.resize(r.rowCapacity)
	r.members.addRows(records)
	r.postings = make(map[string]*posting, len(source.postings))
	for label, list := range source.postings {
		translated := &posting{}
		list.visitRows(func(row uint32) { translated.add(records[row], r.rowCapacity) })
		r.postings[label] = translated
	}
	r.sortedColumns = make(map[predicate.Column]*sortedColumn, len(source.sortedColumns))
	for name, column := range source.sortedColumns {
		translated := column.translateRows(records)
		translated.buildBitmaps(r.rowCapacity, name.Type != predicate.Presence)
		r.sortedColumns[name] = translated
	}
	if source.sortedOverflow != nil {
		r.sortedOverflow = source.sortedOverflow.translateRows(records)
	}
}

// translateRows returns a column without bitmaps that shares the keys of c.
func (c *sortedColumn) translateRows(records []uint32) *sortedColumn {
	translated := &sortedColumn{keyBytes: c.keyBytes, keyStarts: c.keyStarts, entryStarts: c.entryStarts, rows: make([]uint32, len(c.rows))}
	for entry, row := range c.rows {
		translated.rows[entry] = records[row]
	}
	return translated
}

// findMatchingRecords returns the records of pinned that match the query's filters. It leaves out some that are not visible.
func (a *approximateSearch) findMatchingRecords(pinned *view) capped.RowSet {
	a.recordMatches = a.recordMatches[:0]
	if live := pinned.getLive(); live.mayHaveVisibleRow(a.generation) {
		a.recordMatches = a.filter.evaluateFilters(&live.getRecordAttributes().attributes, a.search, a.recordMatches)
	}
	for _, source := range pinned.sorted[1:] {
		a.addMatchingRecords(&source.segment)
	}
	tailStart := time.Now()
	for _, tail := range pinned.getTails() {
		a.addMatchingRecords(tail)
	}
	if len(pinned.getTails()) > 0 {
		a.index.chargeTailTime(time.Since(tailStart))
	}
	a.recordMatches = append(a.recordMatches, 0)
	return capped.RowSet(a.recordMatches)
}

// addMatchingRecords translates the matches of a small segment one by one.
func (a *approximateSearch) addMatchingRecords(source *segment) {
	if !source.mayHaveVisibleRow(a.generation) {
		return
	}
	rowCount := source.rowCount.Load()
	a.segmentMatches = a.filter.evaluateFilters(&source.attributes, a.search, a.segmentMatches)
	// Copying the summaries in a loop without a branch on them overlaps their cache misses.
	a.matchingRows = a.segmentMatches.appendRows(a.matchingRows[:0], span{0, rowCount})
	a.summaries = resizeSlice(a.summaries, len(a.matchingRows))
	for i, row := range a.matchingRows {
		a.summaries[i] = source.rows[row]
	}
	generation := source.encodeGeneration(a.generation)
	for _, summary := range a.summaries {
		if !summary.mayBeVisible(generation) {
			continue
		}
		if missingCount := int(summary.record/64) + 1 - len(a.recordMatches); missingCount > 0 {
			a.recordMatches = append(a.recordMatches, make(bitmap, missingCount)...)
		}
		a.recordMatches.add(uint32(summary.record))
	}
}
