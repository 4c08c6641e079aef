package keyword

import (
	"cmp"
	"math"
	"slices"
	"unsafe"

	"github.com/bilmora/genpin/internal/arena"
)

const (
	// The sums of windowRows rows stay in the cache.
	windowRows = 8192
	// A sum has pointBits bits of points, below the number of its window. So no window has to clear the sums.
	pointBits = 24
	// Probing a candidate takes about as long as adding this many postings.
	postingsPerCandidate = 3
)

// cursor is the postings of one term that remain to be added, and their table of shares.
type cursor struct {
	postings  []posting
	shares    *[1 << 16]uint16
	maxPoints uint32
}

// candidate is a row that may be a hit. The count of its posting has no meaning.
type candidate struct {
	posting
	// points is the sum of the cursors. slack is by how much an upper bound of all points exceeds the threshold.
	points uint32
	slack  int32
}

// remainder bounds what some probed terms add to a row beyond the points of their cursors.
type remainder struct {
	// singleMaxPoints is the sum over the terms whose repeats have a cursor. fixedPoints covers the other terms, and
	// the rounding.
	singleMaxPoints, fixedPoints uint32
}

func (r remainder) addTerm(term *segmentTerm) remainder {
	if term.dense.hasAllRepeats() {
		return remainder{r.singleMaxPoints + term.maxPoints, r.fixedPoints + 1}
	}
	return remainder{r.singleMaxPoints, r.fixedPoints + term.bound}
}

func (r remainder) computeBound(shares *shareTables, length lengthCode) uint32 {
	return r.fixedPoints + uint32(uint64(r.singleMaxPoints)*uint64(shares.getSingleShare(length))>>shareBits)
}

// rangeScan is the memory of search.scanRange.
type rangeScan struct {
	cursors []cursor
	// remainders[i] covers the dense terms from i on.
	remainders []remainder
	candidates []candidate
	// maxExcludedSums has, for each length, the highest sum with which a row is no candidate.
	maxExcludedSums [math.MaxUint8 + 1]uint32
	// sums is indexed by the row modulo windowRows. One that is below windowBase stands for no points.
	sums       [windowRows]uint32
	windowBase uint32
	// found has a posting for each candidate of the window, and a spare element.
	found [2 * windowRows]posting
}

// scanRange finds the hits among the rows [first, end) of the segment. narrowest is the filter with the fewest rows,
// or nil.
func (s *search) scanRange(first, end int, narrowest *labelSet) {
	s.remainders = slices.Grow(s.remainders[:0], len(s.denseTerms)+1)[:len(s.denseTerms)+1]
	s.remainders[len(s.denseTerms)] = remainder{}
	for index := range slices.Backward(s.denseTerms) {
		s.remainders[index] = s.remainders[index+1].addTerm(&s.denseTerms[index])
	}
	addedCount, densePostingCount := s.countAddedTerms()
	// Probing every row of a narrow filter can be cheaper than adding the dense terms.
	var listed *labelSet
	if narrowest != nil && narrowest.rowCount*postingsPerCandidate < densePostingCount {
		listed = narrowest
		addedCount = 0
	}
	s.openCursors(first, addedCount)
	rest := s.remainders[addedCount]
	for length := range s.maxExcludedSums[:int(s.table.maxLength)+1] {
		bound := rest.computeBound(s.shares, lengthCode(length))
		s.maxExcludedSums[length] = max(s.threshold-1, bound) - bound
	}
	s.candidates = s.candidates[:0]
	for first < end {
		windowEnd := min(first-first%windowRows+windowRows, end)
		if !s.chargeWork(s.scanWindow(first, windowEnd, listed, rest)) {
			return
		}
		first = windowEnd
	}
	for index := range s.filters {
		s.candidates = keepMembers(s.candidates, &s.filters[index].rows)
	}
	probed := s.denseTerms[addedCount:]
	for index := 0; index < len(probed) && s.chargeWork(len(s.candidates)*postingWork); index++ {
		s.dropCandidates(&probed[index])
	}
	for index := 0; index < len(probed) && s.chargeWork(len(s.candidates)*postingWork); index++ {
		s.completePoints(&probed[index])
	}
	s.offerCandidates()
}

// countAddedTerms returns how many of the dense terms get cursors like the sparse ones, and their postings. The others
// are probed, so they must not make a hit alone.
func (s *search) countAddedTerms() (addedCount, densePostingCount int) {
	shortest := lengthCode(math.MaxUint8)
	for index := range s.denseTerms {
		shortest = min(shortest, s.denseTerms[index].shortestLength)
	}
	for ; addedCount < len(s.denseTerms); addedCount++ {
		postingCount := len(s.denseTerms[addedCount].postings)
		isEssential := s.remainders[addedCount].computeBound(s.shares, shortest) >= s.threshold
		if !isEssential && s.estimateCandidateCount(addedCount)*postingsPerCandidate < postingCount {
			break
		}
		densePostingCount += postingCount
	}
	return addedCount, densePostingCount
}

// estimateCandidateCount returns the postings that alone make a candidate of a row of the average length.
func (s *search) estimateCandidateCount(addedCount int) (count int) {
	length := encodeLength(int(min(s.Scorer.averageLength, math.MaxInt32)))
	bound := s.remainders[addedCount].computeBound(s.shares, length)
	for _, terms := range [][]segmentTerm{s.sparseTerms, s.denseTerms[:addedCount]} {
		for index := range terms {
			if bound+computePoints(terms[index].maxPoints, s.shares.getSingleShare(length)) >= s.threshold {
				count += len(terms[index].postings)
			}
		}
	}
	return count
}

// openCursors sets s.cursors to the postings from row first on.
func (s *search) openCursors(first, addedCount int) {
	s.cursors = s.cursors[:0]
	for _, terms := range [][]segmentTerm{s.sparseTerms, s.denseTerms[:addedCount]} {
		for index := range terms {
			s.cursors = append(s.cursors, cursor{terms[index].postings, &s.shares.whole, terms[index].maxPoints})
		}
	}
	for _, term := range s.denseTerms[addedCount:] {
		if term.dense.hasAllRepeats() {
			s.cursors = append(s.cursors, cursor{term.dense.repeats, &s.shares.repeats, term.maxPoints})
		}
	}
	for index := range s.cursors {
		opened := &s.cursors[index]
		if first > 0 {
			skippedCount, _ := slices.BinarySearch(opened.postings, newPosting(first, 0, 0))
			opened.postings = opened.postings[skippedCount:]
		}
		prefetchPostings(opened.postings)
	}
}

// prefetchPostings starts loading as many postings as a sparse list has in a window.
func prefetchPostings(postings []posting) {
	const count = denseListLength * windowRows / maxSegmentRows
	if len(postings) > 0 {
		arena.Prefetch(unsafe.Slice((*byte)(unsafe.Pointer(&postings[0])), 4*min(len(postings), count)))
	}
}

// scanWindow adds the candidates among the rows [first, end), which are those of listed unless that is nil. It
// returns its work.
func (s *search) scanWindow(first, end int, listed *labelSet, rest remainder) (work int) {
	if s.windowBase += 1 << pointBits; s.windowBase == 0 {
		clear(s.sums[:])
	}
	last := newPosting(end-1, math.MaxUint8, math.MaxUint8)
	foundCount := 0
	for index := range s.cursors {
		source := &s.cursors[index]
		postingCount := len(source.postings)
		foundCount = s.addPostings(source, last, foundCount)
		work += (postingCount - len(source.postings)) * postingWork
		prefetchPostings(source.postings)
	}
	found := s.found[:foundCount]
	if listed != nil {
		found = listed.appendRows(found[:0], &s.table, first, end)
	}
	for _, member := range found {
		points := max(s.sums[member.getRow()%windowRows], s.windowBase) - s.windowBase
		slack := int32(points+rest.computeBound(s.shares, member.getLength())) - int32(s.threshold)
		s.candidates = append(s.candidates, candidate{member, points, slack})
	}
	return work + len(found)*postingsPerCandidate*postingWork
}

// addPostings adds the points of the postings up to last to their sums. It stores those that take a sum beyond
// r.maxExcludedSums in r.found, after the first foundCount, and returns the new count. This loop has most of the time
// of a search.
func (r *rangeScan) addPostings(source *cursor, last posting, foundCount int) int {
	base := r.windowBase
	maxPoints := source.maxPoints
	shares := source.shares[:]
	for index, member := range source.postings {
		if member > last {
			source.postings = source.postings[index:]
			return foundCount
		}
		points := computePoints(maxPoints, shares[member.getShareIndex()])
		sum := &r.sums[member.getRow()%windowRows]
		previous := max(*sum, base)
		*sum = previous + points
		// The difference wraps around for a row that was found before.
		if r.maxExcludedSums[member.getLength()]+base-previous < points {
			r.found[foundCount%len(r.found)] = member
			foundCount++
		}
	}
	source.postings = nil
	return foundCount
}

func keepMembers(candidates []candidate, rows *rowBitmap) []candidate {
	keptCount := uint32(0)
	for _, member := range candidates {
		candidates[keptCount] = member
		keptCount += rows.getBit(member.getRow())
	}
	return candidates[:keptCount]
}

// dropCandidates takes the bound of a probed term from the slack of the candidates that lack it, and keeps those
// that can still reach the threshold. It has no branch, which would be unpredictable.
func (s *search) dropCandidates(term *segmentTerm) {
	own := remainder{}.addTerm(term)
	rows := term.dense.rows
	shares := s.shares
	candidates := s.candidates
	keptCount := uint32(0)
	for _, member := range candidates {
		member.slack -= int32(own.computeBound(shares, member.getLength()) & (rows.getBit(member.getRow()) - 1))
		candidates[keptCount] = member
		keptCount += uint32(^member.slack) >> 31
	}
	s.candidates = candidates[:keptCount]
}

// completePoints adds what a probed term is worth beyond its cursor.
func (s *search) completePoints(term *segmentTerm) {
	counts := term.dense.counts
	repeatMask := uint32(0)
	if term.dense.hasAllRepeats() {
		repeatMask = math.MaxUint32
	}
	// Without a branch, so that the cache misses overlap.
	for index := range s.candidates {
		member := &s.candidates[index]
		count := counts[member.getRow()]
		shareIndex := newPosting(0, count, member.getLength()).getShareIndex()
		// A mask is all ones if the count exceeds 0 or 1.
		termMask := uint32(-int32(count) >> 31)
		cursorMask := uint32((1-int32(count))>>31) & repeatMask
		member.points += computePoints(term.maxPoints, s.shares.whole[shareIndex]) & termMask
		member.points -= computePoints(term.maxPoints, s.shares.repeats[shareIndex]) & cursorMask
	}
}

// offerCandidates begins with the best, so that the threshold excludes most of the others unread.
func (s *search) offerCandidates() {
	s.candidates = slices.DeleteFunc(s.candidates, func(member candidate) bool { return member.points < s.threshold })
	if !s.chargeWork(len(s.candidates) * sortWork) {
		return
	}
	slices.SortFunc(s.candidates, func(a, b candidate) int { return cmp.Compare(b.points, a.points) })
	best := s.candidates[:min(len(s.candidates), s.K)]
	for _, member := range best {
		arena.PrefetchValue(&s.table.rows[member.getRow()])
	}
	for _, member := range best {
		arena.PrefetchValue(&s.table.getRowBytes(int(member.getRow()))[0])
	}
	for _, member := range s.candidates {
		if member.points < s.threshold || !s.chargeWork(s.offerRow(member.getRow())) {
			return
		}
	}
}
