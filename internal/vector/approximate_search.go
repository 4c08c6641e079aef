package vector

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/bilmora/genpin/internal/arena"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/vector/capped"
)

// approximateSearch is the state of one query of an ApproximateIndex. It implements capped.RowSelector.
type approximateSearch struct {
	*search
	// matches has the segments of the pinned view in which a row matches the query's filters, by ascending serial number.
	matches []segmentMatches

	// The remaining fields are scratch memory.
	filterScratch [limits.MaxPredicateDepth]bitmap
	finalists     []capped.Finalist
	ranked        []rankedRow
}

type segmentMatches struct {
	serial uint32
	source *segment
	// rows has only those below rowCount.
	rows     bitmap
	rowCount uint32
}

type rankedRow struct {
	scoredRow
	rankScore float32
}

// trySearchApproximately sets the result of s and releases s, unless the query asks for or needs an exact search.
func (x *Index) trySearchApproximately(s *search, pinned *view) (isDone bool) {
	request := s.request
	if request.Approximate == nil || request.Effort == MaxEffort {
		return false
	}
	a := x.approximateSearches.Get().(*approximateSearch)
	defer x.approximateSearches.Put(a)
	a.search = s
	query := capped.Query{Vector: request.Vector, K: request.K, Effort: request.Effort, Rows: a, IsFiltered: s.isFiltered()}
	if query.IsFiltered {
		query.MatchCount = a.evaluateFilters(pinned)
	}
	var err error
	a.finalists, err = request.Approximate.rows.Search(query, a.finalists[:0])
	clear(a.matches)
	if errors.Is(err, capped.ErrUnscalable) {
		return false
	}
	if err != nil {
		*s.result = Result{Err: translateCappedError(err)}
		x.releaseSearch(s)
		return true
	}
	a.rankFinalists()
	result := s.result
	x.finishSearch(s)
	for i := range result.Hits {
		result.Hits[i].RankScore = a.ranked[i].rankScore
	}
	return true
}

func (x *Index) validateApproximation(query *Query) error {
	if query.Approximate == nil {
		return nil
	}
	if query.Approximate.owner != x {
		return fmt.Errorf("%w: the approximate index belongs to another index", ErrInvalidArgument)
	}
	if query.Effort < 0 || query.Effort > MaxEffort {
		return fmt.Errorf("%w: effort is %d, expected 0 to %d", ErrInvalidArgument, query.Effort, MaxEffort)
	}
	return nil
}

// rankFinalists sets a.ranked, and a.best to its first k rows.
func (a *approximateSearch) rankFinalists() {
	const lookahead = 3
	records := a.index.records
	skipsVectors := a.request.Approximate.rows.SkipsVectors()
	if !skipsVectors {
		for _, finalist := range a.finalists[:min(lookahead, len(a.finalists))] {
			records.prefetch(RecordID(finalist.Row))
		}
		a.vector.widen(a.index.kernels, a.padded)
	}
	a.ranked = a.ranked[:0]
	for i, finalist := range a.finalists {
		row := scoredRow{finalist.Estimate, RecordID(finalist.Row)}
		if !skipsVectors {
			if i+lookahead < len(a.finalists) {
				records.prefetch(RecordID(a.finalists[i+lookahead].Row))
			}
			row.score = a.index.computeScore(&a.vector, records.getVector(row.record), records.getHeader(row.record).norm)
		}
		a.ranked = append(a.ranked, rankedRow{row, min(max(row.score, finalist.LowerBound), finalist.UpperBound)})
	}
	slices.SortFunc(a.ranked, func(first, second rankedRow) int {
		if first.rankScore != second.rankScore {
			return cmp.Compare(second.rankScore, first.rankScore)
		}
		return bytes.Compare(records.getID(first.record), records.getID(second.record))
	})
	for _, row := range a.ranked[:min(a.k, len(a.ranked))] {
		a.best = append(a.best, row.scoredRow)
	}
}

// evaluateFilters sets a.matches, and returns the number of their rows.
func (a *approximateSearch) evaluateFilters(pinned *view) (matchCount int) {
	a.matches = a.matches[:0]
	a.selections = resizeSlice(a.selections, len(pinned.segments))
	var tailStart time.Time
	for i, source := range pinned.segments {
		if i == len(pinned.sorted) {
			tailStart = time.Now()
		}
		if !source.mayHaveVisibleRow(a.generation) {
			continue
		}
		rowCount := source.rowCount.Load()
		rows := &a.selections[i].matches
		source.evaluateFilters(a.search, rows, a.filterScratch[:])
		if count := rows.countRows(span{0, rowCount}); count > 0 {
			a.matches = append(a.matches, segmentMatches{source.serial, source, *rows, rowCount})
			matchCount += count
		}
	}
	if !tailStart.IsZero() {
		a.index.chargeTailTime(time.Since(tailStart))
	}
	slices.SortFunc(a.matches, func(first, second segmentMatches) int { return cmp.Compare(first.serial, second.serial) })
	return matchCount
}

// TestMatches implements capped.RowSelector.
func (a *approximateSearch) TestMatches(records []uint32, isAccepted []bool) {
	const lookahead = 16
	table := a.index.locations
	for _, record := range records[:min(lookahead, len(records))] {
		table.prefetchRecord(record)
	}
	for i, record := range records {
		if i+lookahead < len(records) {
			table.prefetchRecord(records[i+lookahead])
		}
		// The newest location is loaded first, because a merge moves it to the other.
		locations := table.GetRow(record)
		isAccepted[i] = a.isMatch(location(locations[0].Load())) || a.isMatch(location(locations[1].Load()))
	}
}

func (a *approximateSearch) isMatch(at location) bool {
	matches := a.matches
	for len(matches) > 1 {
		middle := len(matches) / 2
		if matches[middle].serial <= at.getSerial() {
			matches = matches[middle:]
		} else {
			matches = matches[:middle]
		}
	}
	return len(matches) > 0 && matches[0].serial == at.getSerial() && matches[0].rows.has(at.getRow())
}

// TestVisibility implements capped.RowSelector.
func (a *approximateSearch) TestVisibility(rows []uint32, isAccepted []bool) {
	records := a.index.records
	for _, row := range rows {
		arena.PrefetchValue(records.getHeader(RecordID(row)))
	}
	for i, row := range rows {
		header := records.getHeader(RecordID(row))
		isAccepted[i] = header.isVisible(a.generation) && slices.Contains(a.shardIDs, header.shardID)
	}
}

// AppendMatches implements capped.RowSelector.
func (a *approximateSearch) AppendMatches(records []uint32) []uint32 {
	for _, matched := range a.matches {
		generation := matched.source.encodeGeneration(a.generation)
		for first, word := range matched.rows.iterateWords(span{0, matched.rowCount}) {
			for ; word != 0; word &= word - 1 {
				summary := &matched.source.rows[first+uint32(bits.TrailingZeros64(word))]
				if summary.mayBeVisible(generation) {
					records = append(records, uint32(summary.record))
				}
			}
		}
	}
	return records
}
