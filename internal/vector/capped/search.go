package capped

import (
	"errors"
	"math"
	"slices"

	"github.com/bilmora/genpin/internal/arena"
	"github.com/bilmora/genpin/internal/vector/kernel"
)

// EffortCount is the number of efforts.
const EffortCount = 64

// These constants are part of the ranking.
const (
	// The uncappedListCount nearest lists have no cap.
	uncappedListCount = 4
	// The cap of any other list is the higher of two lines of its score. All scores are relative to the mean score of
	// the groups, and margins are shares of the distance from that to 1.
	//
	// The steep line decides near the query. It subtracts the scores of the best list and of the referenceListCount
	// nearest ones, so a query in a dense region reads about as many lists as one in a sparse region.
	steepSlope         = 2.75
	bestSlope          = 0.35
	referenceSlope     = 1.72
	referenceListCount = 16
	steepMarginStep    = 0.015
	// The shallow line decides for the distant rows of a narrow filter, which the steep one would rank by their lists.
	shallowSlope      = 0.8125
	minShallowMargin  = -0.085
	shallowMarginStep = 0.006
	// The margin of an entry, in standard deviations of its error, rises with the effort too. A low one loses rows
	// near the threshold from every query, whereas a low list margin loses the best rows of a few.
	minCodeMargin  = 0.6
	codeMarginStep = 0.025
	// The error of an int8 estimate is below estimateMargin over the square root of the width, at 4 standard deviations.
	estimateMargin = 0.03
	// tieBreakGain is the weight of its estimate in the cap of a row, which orders the rows that share a listCap.
	tieBreakGain = 1.0 / 4096
)

// These constants affect only the time of a search.
const (
	// The first round of a search scans minRoundBlocks blocks, and each further one twice as many, up to maxRoundBlocks.
	minRoundBlocks = 48
	maxRoundBlocks = 256
	// refineBatchRows is the number of candidates that are scored between two updates of the threshold.
	refineBatchRows = 32
)

// ErrUnscalable reports a query that is zero, or whose inner products are too far from 1 for float32.
var ErrUnscalable = errors.New("capped: the norm of the query is out of range")

// Query asks for the finalists of the K best qualifying rows.
type Query struct {
	// Vector is finite, and has the dimension of the index.
	Vector []float32
	K      int
	// Effort is below EffortCount.
	Effort int
	// A row qualifies if it matches and is visible. Such a row was added before the search began.
	Visibility VisibilityTester
	// Matches is nil if every row matches. The search overwrites it. It may have rows that are absent, if they are
	// neither visible nor being added meanwhile.
	Matches RowSet
	// MatchCount is about the size of Matches. It affects only the time of the search.
	MatchCount int
}

// VisibilityTester decides which rows are visible. It gets only the rows that score well.
type VisibilityTester interface {
	// TestVisibility sets isVisible[i] for rows[i].
	TestVisibility(rows []uint32, isVisible []bool)
}

// Finalist is a qualifying row that may be among the best K. Its rank score is its score, confined to its bounds.
type Finalist struct {
	Row                    uint32
	LowerBound, UpperBound float32
	// Estimate approximates the score. It is the score if Index.SkipsVectors.
	Estimate float32
}

// candidate holds a row that has not been scored, and an upper bound of its rank score in capUnit.
// Integer order is the order of the bounds.
type candidate uint64

func newCandidate(row uint32, bound int16) candidate {
	return candidate(uint16(bound)^0x8000)<<32 | candidate(row)
}

func (c candidate) getBound() int16 { return int16(uint16(c>>32) ^ 0x8000) }
func (c candidate) getRow() uint32  { return uint32(c) }

// searcher is the memory of one search at a time. Its scores are weighted cosines.
type searcher struct {
	route
	finalistSet
	index *Index
	query Query

	// A list has no cap from uncappedScore on. The offsets are the terms of the two lines that all lists share.
	uncappedScore              int16
	steepOffset, shallowOffset int32
	codeMargin                 float64
	// estimateError is the margin of the int8 estimate of a row of weight 1.
	estimateError float32
	// sketchQuery is set in a filtered search.
	sketchQuery sketchQuery
	candidates  []candidate

	// The remaining fields are scratch memory.
	roundTasks, batchTasks []kernel.ScanTask
	matches                []uint32
	sketchCaps             []int16
	slotCandidates         []candidate
	roundCaps              []int16
	rows                   []uint32
	estimates              []float32
	isAccepted             []bool
}

func newSearcher(x *Index) *searcher {
	s := &searcher{route: newRoute(x.directory), index: x}
	if !x.SkipsVectors() {
		s.estimateError = float32(estimateMargin / math.Sqrt(float64(x.directory.space.getWidth())))
	}
	return s
}

// Search appends the finalists of query to finalists, in no order. Their best K by rank score are the best K of all
// qualifying rows, under any rule for ties.
func (x *Index) Search(query Query, finalists []Finalist) ([]Finalist, error) {
	readers, err := x.beginRead()
	if err != nil {
		return finalists, err
	}
	defer readers.Done()
	s := x.searchers.Get().(*searcher)
	defer x.searchers.Put(s)
	return s.search(query, finalists)
}

func (s *searcher) search(query Query, finalists []Finalist) ([]Finalist, error) {
	scoreScale := s.directory.computeScoreScale(s.probe.setVector(query.Vector))
	if scoreScale < minScoreScale || scoreScale > maxScoreScale {
		return finalists, ErrUnscalable
	}
	s.beginSearch(query)
	if query.Matches != nil {
		s.scanFiltered()
	} else {
		s.scanLists(math.MaxInt)
	}
	s.query = Query{}
	return s.appendFinalists(finalists, scoreScale), nil
}

// beginSearch follows s.probe.setVector.
func (s *searcher) beginSearch(query Query) {
	s.query = query
	s.begin(referenceListCount)
	s.uncappedScore = s.lists[min(uncappedListCount, len(s.lists))-1].getScore()
	references := s.lists[:min(referenceListCount, len(s.lists))]
	var excessSum int32
	for _, list := range references {
		excessSum += int32(list.getScore()) - s.meanScore
	}
	referenceTerm := int32(referenceSlope * float64(excessSum/int32(len(references))))
	bestTerm := int32(bestSlope * float64(int32(s.lists[0].getScore())-s.meanScore))
	distance := float64(capUnit - s.meanScore)
	steepMargin := steepMarginStep * float64(query.Effort)
	shallowMargin := minShallowMargin + float64(shallowMarginStep*float64(query.Effort))
	s.steepOffset = s.meanScore + int32(steepMargin*distance) - referenceTerm - bestTerm
	s.shallowOffset = s.meanScore + int32(shallowMargin*distance)
	s.codeMargin = minCodeMargin + float64(codeMarginStep*float64(query.Effort))
	if query.Matches != nil {
		s.sketchQuery.setQuery(&s.scanner, query.Effort)
	}
	s.reset(query.K)
}

// computeListCap does not decrease with score.
func (s *searcher) computeListCap(score int16) int16 {
	if score >= s.uncappedScore {
		return noCap
	}
	excess := int32(score) - s.meanScore
	return saturateInt16(max(s.steepOffset+256*steepSlope*excess>>8, s.shallowOffset+256*shallowSlope*excess>>8))
}

func (s *searcher) newListTask(list rankedList) kernel.ScanTask {
	return s.scanner.newTask(list.getCentroidScore(), s.computeListCap(list.getScore()), s.codeMargin)
}

// hasReachableList reports whether s.lists[position] exists and its cap reaches the threshold. It descends as needed.
func (s *searcher) hasReachableList(position int) bool {
	for position == len(s.lists) {
		if s.isExhausted() || s.computeListCap(int16(s.floor-1)) < s.capThreshold {
			return false
		}
		s.descendLevel()
		for _, list := range s.lists[position:] {
			s.index.lists.prefetchList(list.getList())
		}
	}
	return s.computeListCap(s.lists[position].getScore()) >= s.capThreshold
}

// scanLists reads lists by descending cap until the cap is below the threshold. It reports false if it gave up after
// about maxBlockCount blocks.
func (s *searcher) scanLists(maxBlockCount int) bool {
	for _, list := range s.lists {
		s.index.lists.prefetchList(list.getList())
	}
	// Between rounds, only the candidates whose estimate without its margin reaches the threshold are scored.
	typicalMargin := s.codeMargin * codeErrorRatio * float64(capUnit-s.meanScore) / math.Sqrt(float64(len(s.coordinates)))
	s.candidates = s.candidates[:0]
	position := 0
	for roundBlocks := minRoundBlocks; maxBlockCount > 0; roundBlocks = min(2*roundBlocks, maxRoundBlocks) {
		s.roundTasks = s.roundTasks[:0]
		for ; len(s.roundTasks) < roundBlocks && s.hasReachableList(position); position++ {
			list := s.lists[position]
			s.roundTasks = s.index.lists.appendTasks(s.roundTasks, list.getList(), s.newListTask(list))
		}
		if len(s.roundTasks) == 0 {
			s.refineCandidates(0)
			return true
		}
		if s.query.Matches == nil || !s.tryScanSparseRound() {
			s.scanRound(int32(typicalMargin))
		}
		s.refineCandidates(int32(typicalMargin))
		maxBlockCount -= len(s.roundTasks)
	}
	return false
}

// scanRound adds the matching entries of s.roundTasks that reach the threshold to s.candidates. lead is that of
// drainCandidates.
func (s *searcher) scanRound(lead int32) {
	s.scanner.interleaveTasks(s.roundTasks)
	s.roundCaps = s.scanner.scanTasks(s.roundTasks, 0, s.roundCaps)
	if s.capThreshold > lowestCap {
		s.addCandidates(s.capThreshold, noCap)
		return
	}
	// The highest caps give a first threshold, which spares most others from being sorted.
	floor := s.scanner.findHighCap(s.roundCaps, refineBatchRows)
	s.addCandidates(floor, noCap)
	s.refineCandidates(lead)
	if s.capThreshold < floor {
		s.addCandidates(s.capThreshold, floor-1)
	}
}

// addCandidates adds the matching entries of s.roundTasks whose caps are from lowest to highest.
func (s *searcher) addCandidates(lowest, highest int16) {
	s.slots = s.scanner.selectSlots(s.slots[:0], s.roundCaps, lowest, highest)
	for _, slot := range s.slots {
		if row := getSlotRow(s.roundTasks, slot); s.query.Matches == nil || s.query.Matches.getBit(row) != 0 {
			s.candidates = append(s.candidates, newCandidate(row, s.roundCaps[slot]))
		}
	}
}

// drainCandidates passes the candidates whose bound is at least the threshold plus lead to refine, the highest first,
// and returns the others that may still qualify. Each batch, of at first batchRows, may raise the threshold.
func (s *searcher) drainCandidates(candidates []candidate, lead int32, batchRows int, refine func([]candidate)) []candidate {
	candidates = kernel.KeepKeys(candidates, newCandidate(0, s.capThreshold))
	// The candidates from start to end may still qualify. Those after them wait for a later call.
	start := 0
	end := len(candidates)
	for ; ; batchRows += batchRows / 4 {
		pivot := newCandidate(0, saturateInt16(int32(s.capThreshold)+lead))
		end = start + kernel.PartitionKeys(candidates[start:end], pivot)
		if start == end {
			break
		}
		count := min(batchRows, end-start)
		kernel.SelectHighestKeys(candidates[start:end], count)
		refine(candidates[start : start+count])
		start += count
	}
	return slices.Delete(candidates, 0, start)
}

// setRows sets s.rows to those of batch.
func (s *searcher) setRows(batch []candidate) {
	s.rows = s.rows[:0]
	for _, member := range batch {
		s.rows = append(s.rows, member.getRow())
	}
}

func (s *searcher) refineCandidates(lead int32) {
	s.candidates = s.drainCandidates(s.candidates, lead, max(refineBatchRows, s.query.K), func(batch []candidate) {
		s.setRows(batch)
		// The rows that reach the threshold move to the front.
		count := 0
		for i, estimate := range s.estimateScores(s.rows) {
			if estimate+s.computeEstimateError(s.rows[i]) >= s.threshold {
				batch[count] = batch[i]
				s.rows[count] = s.rows[i]
				s.estimates[count] = estimate
				count++
			}
		}
		s.isAccepted = resizeSlice(s.isAccepted, count)
		s.query.Visibility.TestVisibility(s.rows[:count], s.isAccepted)
		for i, isVisible := range s.isAccepted {
			if isVisible {
				s.addFinalist(s.rows[i], s.estimates[i], s.computeEstimateError(s.rows[i]), s.limitCap(s.rows[i], batch[i].getBound()))
			}
		}
	})
}

// estimateScores returns the int8 estimates of rows in s.estimates.
func (s *searcher) estimateScores(rows []uint32) []float32 {
	usesNorms := s.directory.space.UsesNorms
	s.probe.rows = resizeSlice(s.probe.rows, len(rows))
	s.index.codes.LocateRows(s.probe.rows, rows)
	if usesNorms {
		for _, row := range rows {
			arena.PrefetchValue(s.index.getState(row))
		}
	}
	s.estimates = append(s.estimates[:0], s.probe.computeCosines()...)
	if usesNorms {
		for i, row := range rows {
			s.estimates[i] *= s.index.getState(row).weight
		}
	}
	return s.estimates
}

func (s *searcher) computeEstimateError(row uint32) float32 {
	if !s.directory.space.UsesNorms {
		return s.estimateError
	}
	return float32(s.estimateError * s.index.getState(row).weight)
}
