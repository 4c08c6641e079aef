package capped

import (
	"math"
	"math/bits"

	"github.com/bilmora/genpin/internal/arena"
	"github.com/bilmora/genpin/internal/vector/kernel"
)

// These constants affect only the time of a search.
const (
	// Reading the sketch of a match takes as long as finding and testing entriesPerMatch entries.
	entriesPerMatch = 6
	// The lists are not tried for at most directMatchFactor times the square root of the row count.
	directMatchFactor = 12
	// Reading the sketches of matchesPerBlockScan rows takes as long as scanning the signs of a block.
	matchesPerBlockScan = 3
	// About this many times k rows have sketches that reach the final threshold.
	sketchesPerHit = 6
)

// RowSet has a bit for each row. Its last word is 0, and stands for all higher rows too.
type RowSet []uint64

// getBit returns 1 for a member, and otherwise 0.
func (r RowSet) getBit(row uint32) int { return int(r[min(int(row/64), len(r)-1)] >> (row % 64) & 1) }

// removeRow takes a row that is or was a member.
func (r RowSet) removeRow(row uint32) { r[row/64] &^= 1 << (row % 64) }

// EstimateCount returns about the number of members, from a sample of the cache lines of a large set.
func (r RowSet) EstimateCount() (count int) {
	const lineWords, sampledLineCount = 8, 256
	stride := max(len(r)/(lineWords*sampledLineCount), 1)
	for first := 0; first < len(r); first += lineWords * stride {
		for _, word := range r[first:min(first+lineWords, len(r))] {
			count += stride * bits.OnesCount64(word)
		}
	}
	return count
}

// appendRows appends the members below end, in no order.
func (r RowSet) appendRows(kernels *kernel.Set, rows []uint32, end int) []uint32 {
	wholeCount := min(end/64, len(r)-1)
	rows = kernels.AppendSetBits(rows, r[:wholeCount])
	for word := r[wholeCount] & (1<<(end%64) - 1); word != 0; word &= word - 1 {
		rows = append(rows, uint32(64*wholeCount+bits.TrailingZeros64(word)))
	}
	return rows
}

// scanFiltered has two plans, which add the same finalists. The lists are slow if the matches are few or far from the
// query, and the matches if they are many or in very long lists. So each plan gives up when the other would have ended.
func (s *searcher) scanFiltered() {
	rowCount := int(s.index.rowCount.Load())
	hasManyMatches := float64(s.query.MatchCount) > directMatchFactor*math.Sqrt(float64(rowCount))
	if hasManyMatches && s.scanLists(s.query.MatchCount*entriesPerMatch/kernel.BlockRows) {
		return
	}
	if !s.scanMatches(rowCount) {
		s.scanLists(math.MaxInt)
	}
}

// computeBound returns an upper bound of the rank score of row, in capUnit.
func (s *searcher) computeBound(row uint32, estimate float32) int16 {
	return saturateInt16(float64(estimate+s.computeEstimateError(row))*capUnit + 1)
}

// tryScanSparseRound adds the finalists of s.roundTasks and reports true, unless many of their entries match. It
// reads the sketches and codes of the matches first, and so the signs of only the few blocks with a good one.
//
// A row leaves the matches once none of its other entries can change the result.
func (s *searcher) tryScanSparseRound() bool {
	s.slots, s.rows = s.scanner.kernels.SelectMembers(s.roundTasks, s.query.Matches, s.slots, s.rows)
	if len(s.rows) > matchesPerBlockScan*len(s.roundTasks) {
		return false
	}
	keptCount := 0
	s.sketchCaps = s.appendSketchCaps(s.sketchCaps[:0], s.rows)
	for i, sketchCap := range s.sketchCaps {
		if sketchCap < s.capThreshold {
			s.query.Matches.removeRow(s.rows[i])
			continue
		}
		s.rows[keptCount] = s.rows[i]
		s.slots[keptCount] = s.slots[i]
		keptCount++
	}
	// These candidates have a slot in place of their row.
	candidates := s.slotCandidates[:0]
	for i, estimate := range s.estimateScores(s.rows[:keptCount]) {
		if bound := s.computeBound(s.rows[i], estimate); bound >= s.capThreshold {
			listCap := s.roundTasks[s.slots[i]/kernel.BlockRows].Cap
			candidates = append(candidates, newCandidate(s.slots[i], min(bound, listCap)))
		} else {
			s.query.Matches.removeRow(s.rows[i])
		}
	}
	s.slotCandidates = s.drainCandidates(candidates, 0, max(refineBatchRows, s.query.K), s.refineSlots)
	return true
}

// refineSlots adds the finalists among candidates whose rows are slots of s.roundTasks.
func (s *searcher) refineSlots(batch []candidate) {
	s.rows = s.rows[:0]
	s.slots = s.slots[:0]
	s.batchTasks = s.batchTasks[:0]
	for _, member := range batch {
		slot := member.getRow()
		if row := getSlotRow(s.roundTasks, slot); s.query.Matches.getBit(row) != 0 {
			s.rows = append(s.rows, row)
			s.slots = append(s.slots, slot)
			s.batchTasks = append(s.batchTasks, s.roundTasks[slot/kernel.BlockRows])
		}
	}
	s.isAccepted = resizeSlice(s.isAccepted, len(s.rows))
	s.query.Visibility.TestVisibility(s.rows, s.isAccepted)
	s.roundCaps = s.scanner.scanTasks(s.batchTasks, 0, s.roundCaps)
	for i, estimate := range s.estimateScores(s.rows) {
		row := s.rows[i]
		estimateError := s.computeEstimateError(row)
		entryCap := s.roundCaps[i*kernel.BlockRows+int(s.slots[i]%kernel.BlockRows)]
		if s.isAccepted[i] {
			s.addFinalist(row, estimate, estimateError, s.limitCap(row, entryCap))
		}
		if !s.isAccepted[i] || convertCap(entryCap, estimate) >= estimate+estimateError {
			s.query.Matches.removeRow(row)
		}
	}
}

// scanMatches reads the sketch of every matching row, estimates the scores of the best, and looks up the caps of the
// best of those. It reports false if it gave up after looking through about maxBlockCount blocks.
func (s *searcher) scanMatches(maxBlockCount int) bool {
	x := s.index
	validCount := min(x.codes.CountRows(), x.sketches.CountRows(), x.states.CountRows())
	s.matches = s.query.Matches.appendRows(s.scanner.kernels, s.matches[:0], validCount)
	s.sketchCaps = padCaps(s.appendSketchCaps(s.sketchCaps[:0], s.matches))
	caps := s.sketchCaps
	// A few hundred of the highest caps give a threshold, which spares most others from being sorted.
	floor := s.scanner.findHighCap(caps, kernel.MaximaPadding)
	maxBlockCount = s.refineSketches(caps, floor, noCap, maxBlockCount)
	if s.capThreshold < floor {
		maxBlockCount = s.refineSketches(caps, s.capThreshold, floor-1, maxBlockCount)
	}
	return maxBlockCount >= 0
}

// refineSketches adds the finalists among those of s.matches whose caps are from lowest to highest. It returns what
// is left of maxBlockCount.
func (s *searcher) refineSketches(caps []int16, lowest, highest int16, maxBlockCount int) int {
	s.slots = s.scanner.selectSlots(s.slots[:0], caps, lowest, highest)
	s.candidates = s.candidates[:0]
	for _, slot := range s.slots {
		s.candidates = append(s.candidates, newCandidate(s.matches[slot], caps[slot]))
	}
	s.drainCandidates(s.candidates, 0, sketchesPerHit*s.query.K, func(batch []candidate) {
		s.setRows(batch)
		for i, estimate := range s.estimateScores(s.rows) {
			batch[i] = newCandidate(s.rows[i], min(batch[i].getBound(), s.computeBound(s.rows[i], estimate)))
		}
		s.drainCandidates(batch, 0, s.query.K, func(best []candidate) {
			if maxBlockCount >= 0 {
				maxBlockCount -= s.refineMatches(best)
			}
		})
	})
	return maxBlockCount
}

// refineMatches adds the finalists among batch, and returns the number of blocks that it has looked through.
func (s *searcher) refineMatches(batch []candidate) (blockCount int) {
	s.setRows(batch)
	for _, row := range s.rows {
		arena.PrefetchValue(s.index.getState(row))
	}
	s.isAccepted = resizeSlice(s.isAccepted, len(batch))
	s.query.Visibility.TestVisibility(s.rows, s.isAccepted)
	estimates := s.estimateScores(s.rows)
	// Most rows need only their first list. Finding its entry is a chain of cache misses, whose first ones overlap here.
	for i, row := range s.rows {
		if s.isAccepted[i] {
			list := s.index.getState(row).lists[0]
			s.prefetchCentroid(list)
			s.index.lists.prefetchList(list)
		}
	}
	for i, estimate := range estimates {
		row := s.rows[i]
		estimateError := s.computeEstimateError(row)
		if s.isAccepted[i] && estimate+estimateError >= s.threshold {
			rowCap, rowBlockCount := s.findRowCap(row, estimate, estimateError)
			s.addFinalist(row, estimate, estimateError, s.limitCap(row, rowCap))
			blockCount += rowBlockCount
		}
	}
	return blockCount
}

// findRowCap returns the highest cap of the entries of row, or one that limits nothing, and the blocks of their lists.
func (s *searcher) findRowCap(row uint32, estimate, estimateError float32) (rowCap int16, blockCount int) {
	rowCap = lowestCap
	for _, list := range s.index.getState(row).lists.getLists() {
		task := s.newListTask(s.rankList(list))
		if task.Cap <= rowCap || task.Cap < s.capThreshold {
			continue
		}
		entryCap, listBlockCount := s.scanner.findEntryCap(s.index.lists, list, row, task)
		rowCap = max(rowCap, entryCap)
		blockCount += listBlockCount
		if convertCap(rowCap, estimate) >= estimate+estimateError {
			break
		}
	}
	return rowCap, blockCount
}
