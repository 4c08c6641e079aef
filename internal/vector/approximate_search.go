package vector

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/bilmora/genpin/internal/arena"
	"github.com/bilmora/genpin/internal/vector/capped"
)

// approximateSearch is the state of one query of an ApproximateIndex. It implements capped.VisibilityTester.
type approximateSearch struct {
	*search

	// The remaining fields are scratch memory.
	recordMatches, segmentMatches bitmap
	matchingRows                  []uint32
	summaries                     []rowSummary
	filter                        filterEvaluator
	finalists                     []capped.Finalist
	ranked                        []rankedRow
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
	query := capped.Query{Vector: request.Vector, K: request.K, Effort: request.Effort, Visibility: a}
	if s.isFiltered() {
		query.Matches = a.findMatchingRecords(pinned)
		query.MatchCount = query.Matches.EstimateCount()
	}
	var err error
	a.finalists, err = request.Approximate.rows.Search(query, a.finalists[:0])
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

// TestVisibility implements capped.VisibilityTester.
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
