package capped

import (
	"math"
	"slices"

	"github.com/bilmora/genpin/internal/vector/kernel"
)

const (
	// noList marks an unused element of a listSet.
	noList = math.MaxUint32
	// A row has an entry in rowCopyCount lists, and a centroid in centroidCopyCount groups.
	rowCopyCount      = 4
	centroidCopyCount = 3
	// spillCandidateCount is the number of nearest lists among which those are chosen.
	spillCandidateCount = 32
	// spillWeight is the λ of SOAR: the cost of a residual's overlap with an earlier one, relative to that of its length.
	spillWeight = 2.0
)

// listSet is the lists of a row, followed by noList.
type listSet [rowCopyCount]uint32

func (s *listSet) getLists() []uint32 {
	if count := slices.Index(s[:], noList); count >= 0 {
		return s[:count]
	}
	return s[:]
}

// rankedList holds a list, its capped score and the score of its centroid, both in capUnit. Integer order is the order
// of the capped scores.
type rankedList uint64

func newRankedList(list uint32, score, centroidScore int16) rankedList {
	return rankedList(uint16(score)^0x8000)<<48 | rankedList(uint16(centroidScore)^0x8000)<<32 | rankedList(list)
}

func (r rankedList) getScore() int16         { return int16(uint16(r>>48) ^ 0x8000) }
func (r rankedList) getCentroidScore() int16 { return int16(uint16(r>>32) ^ 0x8000) }
func (r rankedList) getList() uint32         { return uint32(r) }

func sortDescending(lists []rankedList) {
	slices.Sort(lists)
	slices.Reverse(lists)
}

// selectNearest returns the count highest of lists in descending order. It reorders lists.
func selectNearest(lists []rankedList, count int) []rankedList {
	count = min(count, len(lists))
	kernel.SelectHighestKeys(lists, count)
	sortDescending(lists[:count])
	return lists[:count]
}

// assignLists returns the first of candidates, and up to copyCount-1 further ones. Each of those has a short residual
// that is most orthogonal to the earlier residuals, so a query that misses one list tends to reach another.
// It overwrites p.
func assignLists(p *probe, centroids codeMatrix, candidates []rankedList, copyCount int) listSet {
	lists := make([]uint32, 0, spillCandidateCount)
	scores := make([]float64, 0, spillCandidateCount)
	losses := make([]float64, 0, spillCandidateCount)
	for _, candidate := range candidates {
		score := float64(candidate.getCentroidScore()) / capUnit
		lists = append(lists, candidate.getList())
		scores = append(scores, score)
		losses = append(losses, -score*max(score, 0))
	}
	assigned := listSet{noList, noList, noList, noList}
	for index, chosen := 0, 0; ; index++ {
		assigned[index] = lists[chosen]
		if index+1 == min(copyCount, len(lists)) {
			return assigned
		}
		losses[chosen] = math.Inf(1)
		p.setCodes(centroids.getRow(lists[chosen]))
		residualSquares := max(1-float64(scores[chosen]*scores[chosen]), 1e-3)
		for i, cosine := range p.scoreRows(centroids, lists) {
			// overlap is the dot product of the two residuals.
			overlap := residualSquares - float64(scores[i]*(scores[i]-float64(scores[chosen]*float64(cosine))))
			losses[i] += spillWeight * overlap * overlap / residualSquares
		}
		chosen = slices.Index(losses, slices.Min(losses))
	}
}
