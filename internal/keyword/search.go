package keyword

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"github.com/bilmora/genpin/internal/predicate"
)

const (
	// The first window of rows has minWindowRows, and each later one windowGrowth times as many as all before it. Every
	// list is read whole until k hits are known, so that part must be small.
	minWindowRows = 1024
	windowGrowth  = 3
	// A binary search costs about as much as reading this many postings.
	postingsPerProbe = 16
	// candidateFlag marks the points of a row that can still be a hit.
	candidateFlag = 1 << 31
)

// Query asks for the K best rows that are visible at Generation. That must be completely applied in each index.
type Query struct {
	Generation uint64
	Scorer     *Scorer
	K          int
	// Filters keeps the rows that have at least one label of every set. An empty set matches nothing.
	Filters [][]string
	// Predicate, if set, keeps the rows whose labels and properties match it.
	Predicate *predicate.Program
	Indexes   []*Index
}

// Hit is a row of a result.
type Hit struct {
	// ID must not be modified.
	ID      []byte
	Score   float32
	Created uint64
	// IndexNumber indexes Query.Indexes.
	IndexNumber int
}

func compareHits(a, b Hit) int {
	return cmp.Or(cmp.Compare(b.Score, a.Score), bytes.Compare(a.ID, b.ID))
}

// termCursor is the state of one term of a query in one segment.
type termCursor struct {
	maxPoints float32
	// window has the postings of the current window, and rest the later ones.
	window, rest []posting
	denseCounts  *[maxSegmentRows]uint8
	// bound is the most that the term adds to a row, and remainingBound the sum of that over this and the later cursors.
	bound, remainingBound uint32
}

// search is the state of one query.
type search struct {
	Query
	terms   []dictionaryKey
	filters []labelSet
	matcher predicateMatcher
	hits    []Hit
	// threshold is the least number of points with which a row can be a hit.
	threshold    uint32
	scannedCount int

	segment     *segment
	indexNumber int
	cursors     []termCursor
	candidates  []uint16
	// points is 0 for every row that is not in candidates.
	points *[maxSegmentRows]uint32
}

var searchPool = sync.Pool{New: func() any { return &search{points: new([maxSegmentRows]uint32)} }}

// Search returns the hits of query by descending score, then ascending id.
func Search(query Query) []Hit {
	s := searchPool.Get().(*search)
	s.Query = query
	s.matcher.program = query.Predicate
	s.threshold = 1
	s.hits = make([]Hit, 0, query.K+1)
	for _, term := range query.Scorer.terms {
		s.terms = append(s.terms, newDictionaryKey(termKind, term))
	}
	s.filters = make([]labelSet, len(query.Filters))
	for index, labels := range query.Filters {
		for _, label := range labels {
			s.filters[index].labels = append(s.filters[index].labels, newDictionaryKey(labelKind, label))
		}
	}
	for number, index := range query.Indexes {
		s.indexNumber = number
		for _, s.segment = range index.listSegments() {
			s.segment.mutex.RLock()
			s.scanSegment()
			s.segment.mutex.RUnlock()
		}
	}
	hits := s.hits
	clear(s.cursors[:cap(s.cursors)])
	*s = search{terms: s.terms[:0], cursors: s.cursors, candidates: s.candidates, points: s.points}
	searchPool.Put(s)
	return hits
}

func (s *search) scanSegment() {
	if !s.openCursors() {
		return
	}
	// narrowest is the filter whose rows are the fewest, of those that can list them.
	var narrowest *labelSet
	for index := range s.filters {
		filter := &s.filters[index]
		if !filter.selectRows(s.segment) {
			return
		}
		if len(filter.denseCounts) == 0 && (narrowest == nil || filter.sparseCount < narrowest.sparseCount) {
			narrowest = filter
		}
	}
	for first := 0; first < len(s.segment.rows); {
		end := min(first+max(windowGrowth*s.scannedCount/minWindowRows, 1)*minWindowRows, len(s.segment.rows))
		s.scanWindow(first, end, narrowest)
		s.scannedCount += end - first
		first = end
	}
}

// openCursors orders the terms by descending bound, and reports whether a row of the segment can be a hit.
func (s *search) openCursors() bool {
	for _, term := range s.terms {
		s.segment.dictionary.Prefetch(term.hash)
	}
	s.cursors = s.cursors[:0]
	for index, term := range s.terms {
		list := s.segment.findList(term.key, term.hash)
		if list == nil {
			continue
		}
		maxPoints := s.Scorer.maxPoints[index]
		s.cursors = append(s.cursors, termCursor{
			maxPoints: maxPoints, rest: s.segment.getPostings(list), denseCounts: s.segment.getDenseCounts(list),
			bound: s.computeBound(maxPoints, list),
		})
	}
	slices.SortFunc(s.cursors, func(a, b termCursor) int { return cmp.Compare(b.bound, a.bound) })
	var sum uint32
	for index := len(s.cursors) - 1; index >= 0; index-- {
		sum += s.cursors[index].bound
		s.cursors[index].remainingBound = sum
	}
	return sum >= s.threshold
}

func (s *search) computeBound(maxPoints float32, list *postingList) (bound uint32) {
	for index, complement := range list.shortestLengths {
		count := uint8(index + 1)
		if count == boundCount {
			count = list.maxCount
		}
		if complement != 0 {
			bound = max(bound, s.Scorer.computePoints(maxPoints, count, ^complement))
		}
	}
	// After rounding, a lower count can give one more point than a higher one.
	return bound + 1
}

// scanWindow finds the hits among the rows [first, end) of the segment.
func (s *search) scanWindow(first, end int, narrowest *labelSet) {
	// A hit has at least one of the first essentialCount terms.
	essentialCount, essentialPostingCount := 0, 0
	for index := range s.cursors {
		cursor := &s.cursors[index]
		length := len(cursor.rest)
		if end < len(s.segment.rows) {
			length, _ = slices.BinarySearch(cursor.rest, newPosting(end, 0, 0))
		}
		cursor.window = cursor.rest[:length]
		cursor.rest = cursor.rest[length:]
		if cursor.remainingBound >= s.threshold {
			essentialCount++
			essentialPostingCount += length
		}
	}
	s.candidates = s.candidates[:0]
	if narrowest != nil && narrowest.sparseCount*(end-first) < essentialPostingCount*len(s.segment.rows) {
		essentialCount = 0
		s.candidates = narrowest.appendRows(s.candidates, first, end)
		for _, row := range s.candidates {
			s.points[row] = candidateFlag
		}
	}
	for index := range essentialCount {
		s.addCandidates(&s.cursors[index])
	}
	for index := essentialCount; index < len(s.cursors) && len(s.candidates) > 0; index++ {
		s.dropCandidates(s.cursors[index].remainingBound)
		s.addPoints(&s.cursors[index])
	}
	s.dropCandidates(0)
	for _, row := range s.candidates {
		s.offerRow(row, s.points[row]&^candidateFlag)
		s.points[row] = 0
	}
}

// addCandidates adds the term's points to all its rows.
func (s *search) addCandidates(cursor *termCursor) {
	count := len(s.candidates)
	candidates := slices.Grow(s.candidates, len(cursor.window))[:count+len(cursor.window)]
	points, scorer := s.points, s.Scorer
	for _, found := range cursor.window {
		row := found.getRow()
		previous := points[row]
		points[row] = (previous | candidateFlag) + scorer.computePoints(cursor.maxPoints, found.getCount(), found.getLength())
		// Without a branch, which would be unpredictable.
		candidates[count] = row
		count += int(^previous / candidateFlag)
	}
	s.candidates = candidates[:count]
}

// dropCandidates removes the rows that stay below the threshold with remainingBound more points.
func (s *search) dropCandidates(remainingBound uint32) {
	if remainingBound >= s.threshold {
		return
	}
	minPoints := candidateFlag + s.threshold - remainingBound
	points, candidates := s.points, s.candidates
	count := 0
	for _, row := range candidates {
		var isKept uint32
		if points[row] >= minPoints {
			isKept = 1
		}
		points[row] *= isKept
		candidates[count] = row
		count += int(isKept)
	}
	s.candidates = candidates[:count]
}

// addPoints adds the term's points to the candidates that have it.
func (s *search) addPoints(cursor *termCursor) {
	points, scorer := s.points, s.Scorer
	switch {
	case cursor.denseCounts != nil && len(s.candidates) < len(cursor.window)/2:
		for _, row := range s.candidates {
			if count := cursor.denseCounts[row]; count != 0 {
				points[row] += scorer.computePoints(cursor.maxPoints, count, s.segment.lengths[row])
			}
		}
	case len(s.candidates)*postingsPerProbe < len(cursor.window):
		for _, row := range s.candidates {
			index, _ := slices.BinarySearch(cursor.window, newPosting(int(row), 0, 0))
			if index < len(cursor.window) && cursor.window[index].getRow() == row {
				found := cursor.window[index]
				points[row] += scorer.computePoints(cursor.maxPoints, found.getCount(), found.getLength())
			}
		}
	default:
		for _, found := range cursor.window {
			if points[found.getRow()] != 0 {
				points[found.getRow()] += scorer.computePoints(cursor.maxPoints, found.getCount(), found.getLength())
			}
		}
	}
}

// offerRow adds a row to the hits if it is among the best so far, visible and matching.
func (s *search) offerRow(index uint16, points uint32) {
	if points < s.threshold {
		return
	}
	for number := range s.filters {
		if !s.filters[number].hasRow(index) {
			return
		}
	}
	offered := &s.segment.rows[index]
	if !offered.isVisible(s.Generation) {
		return
	}
	id, attributes := cutSized(s.segment.getRowBytes(int(index)))
	hit := Hit{ID: slices.Clip(id), Score: convertPoints(points), Created: offered.created, IndexNumber: s.indexNumber}
	rank, _ := slices.BinarySearchFunc(s.hits, hit, compareHits)
	if rank == s.K || !s.matcher.isMatch(attributes) {
		return
	}
	s.hits = slices.Insert(s.hits, rank, hit)
	if len(s.hits) >= s.K {
		s.hits = s.hits[:s.K]
		s.threshold = uint32(s.hits[s.K-1].Score * pointsPerScore)
	}
}
