package keyword

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"github.com/bilmora/genpin/internal/predicate"
)

const (
	// The first range of rows has minRangeRows, and each later one rangeGrowth times as many as all before it. Every
	// list is read whole until k hits are known, so that part must be small.
	minRangeRows = 1024
	rangeGrowth  = 3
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

// search is the state of one query.
type search struct {
	Query
	shares  *shareTables
	terms   []dictionaryKey
	filters []labelSet
	matcher predicateMatcher
	// counts has the occurrences of each term in the row that is being scored.
	counts []uint8
	hits   []Hit
	// threshold is the least number of points with which a row can be a hit.
	threshold    uint32
	scannedCount int

	segment     *segment
	indexNumber int
	// sparseTerms and denseTerms are those of the query that the segment has. denseTerms is ordered by descending bound.
	sparseTerms, denseTerms []segmentTerm
	*rangeScan
}

var searchPool = sync.Pool{New: func() any { return &search{rangeScan: new(rangeScan)} }}

// Search returns the hits of query by descending score, then ascending id.
func Search(query Query) []Hit {
	s := searchPool.Get().(*search)
	s.Query = query
	s.matcher.program = query.Predicate
	s.threshold = 1
	s.shares = obtainShareTables(query.Scorer.averageLength)
	s.hits = make([]Hit, 0, query.K+1)
	for _, term := range query.Scorer.terms {
		s.terms = append(s.terms, newDictionaryKey(termKind, term))
	}
	s.counts = make([]uint8, len(s.terms))
	s.filters = make([]labelSet, len(query.Filters))
	for index, labels := range query.Filters {
		for _, label := range labels {
			s.filters[index].labels = append(s.filters[index].labels, newDictionaryKey(labelKind, label))
		}
	}
	for number, index := range query.Indexes {
		s.indexNumber = number
		s.scanIndex(index)
		if variants := index.format4Variants.Load(); variants != nil && query.Scorer.rules == Format4Rules {
			s.scanIndex(variants)
		}
	}
	hits := s.hits
	clear(s.sparseTerms[:cap(s.sparseTerms)])
	clear(s.denseTerms[:cap(s.denseTerms)])
	clear(s.cursors[:cap(s.cursors)])
	*s = search{terms: s.terms[:0], sparseTerms: s.sparseTerms, denseTerms: s.denseTerms, rangeScan: s.rangeScan}
	searchPool.Put(s)
	return hits
}

func (s *search) scanIndex(index *Index) {
	for _, s.segment = range index.listSegments() {
		s.segment.mutex.RLock()
		s.scanSegment()
		s.segment.mutex.RUnlock()
	}
}

func (s *search) scanSegment() {
	if !s.findTerms() {
		return
	}
	// narrowest is the filter whose rows are the fewest.
	var narrowest *labelSet
	for index := range s.filters {
		filter := &s.filters[index]
		if !filter.selectRows(s.segment) {
			return
		}
		if narrowest == nil || filter.rowCount < narrowest.rowCount {
			narrowest = filter
		}
	}
	for first := 0; first < len(s.segment.rows); {
		end := min(first+max(rangeGrowth*s.scannedCount/minRangeRows, 1)*minRangeRows, len(s.segment.rows))
		s.scanRange(first, end, narrowest)
		s.scannedCount += end - first
		first = end
	}
}

// segmentTerm is a term of the query in one segment.
type segmentTerm struct {
	// termIndex indexes Scorer.terms.
	termIndex int
	maxPoints uint32
	// bound is the most that the term adds to a row.
	bound    uint32
	postings []posting
	dense    *denseList
	// shortestLength is that of the shortest row that has the term.
	shortestLength lengthCode
}

// findTerms sets s.sparseTerms and s.denseTerms, and reports whether a row of the segment can be a hit.
func (s *search) findTerms() bool {
	s.segment.prefetchLists(s.terms)
	s.sparseTerms = s.sparseTerms[:0]
	s.denseTerms = s.denseTerms[:0]
	var boundSum uint32
	for index, term := range s.terms {
		list := s.segment.findList(term.key, term.hash)
		if list == nil {
			continue
		}
		found := segmentTerm{
			termIndex: index, maxPoints: s.Scorer.maxPoints[index], postings: s.segment.getPostings(list),
			dense: s.segment.getDenseList(list), shortestLength: ^slices.Max(list.shortestLengths[:]),
		}
		found.bound = s.computeBound(found.maxPoints, list)
		boundSum += found.bound
		if found.dense == nil {
			s.sparseTerms = append(s.sparseTerms, found)
		} else {
			s.denseTerms = append(s.denseTerms, found)
		}
	}
	slices.SortFunc(s.denseTerms, func(a, b segmentTerm) int { return cmp.Compare(b.bound, a.bound) })
	return boundSum >= s.threshold
}

func (s *search) computeBound(maxPoints uint32, list *postingList) uint32 {
	var share uint16
	for index, complement := range list.shortestLengths {
		count := uint8(index + 1)
		if count == boundCount {
			count = list.maxCount
		}
		if complement != 0 {
			share = max(share, s.shares.whole[newPosting(0, count, ^complement).getShareIndex()])
		}
	}
	return computePoints(maxPoints, share)
}

// offerRow adds a row of the filters to the hits if it is among the best so far, visible and matches the predicate.
func (s *search) offerRow(index uint16, points uint32) {
	if points < s.threshold {
		return
	}
	offered := &s.segment.rows[index]
	if !offered.isVisible(s.Generation) {
		return
	}
	id, attributes := cutSized(s.segment.getRowBytes(int(index)))
	summary, attributes := cutTextSummary(attributes)
	if summary.hasVariant && s.Scorer.rules == Format4Rules {
		return
	}
	hit := Hit{ID: slices.Clip(id), Score: s.scoreRow(index, summary.wordCount), Created: offered.created, IndexNumber: s.indexNumber}
	rank, _ := slices.BinarySearchFunc(s.hits, hit, compareHits)
	if rank == s.K || !s.matcher.isMatch(attributes) {
		return
	}
	s.hits = slices.Insert(s.hits, rank, hit)
	if len(s.hits) >= s.K {
		s.hits = s.hits[:s.K]
		s.threshold = s.Scorer.computeThreshold(s.hits[s.K-1].Score)
	}
}

func (s *search) scoreRow(row uint16, wordCount int) float32 {
	clear(s.counts)
	for index := range s.denseTerms {
		term := &s.denseTerms[index]
		s.counts[term.termIndex] = term.dense.counts[row]
	}
	for index := range s.sparseTerms {
		term := &s.sparseTerms[index]
		position, _ := slices.BinarySearch(term.postings, newPosting(int(row), 0, 0))
		if position < len(term.postings) && term.postings[position].getRow() == row {
			s.counts[term.termIndex] = term.postings[position].getCount()
		}
	}
	return s.Scorer.scoreCounts(s.counts, wordCount)
}
