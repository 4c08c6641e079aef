package keyword

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"github.com/bilmora/genpin/internal/predicate"
	"github.com/bilmora/genpin/internal/wire"
)

const (
	// The first range of rows has minRangeRows, and each later one rangeGrowth times as many as all before it. Every
	// list is read whole until k hits are known, so that part must be small.
	minRangeRows = 1024
	rangeGrowth  = 3
)

// Work is counted in about nanoseconds.
const (
	// A search calls Query.Yield after sliceWork, plus allowancePerRow for each row that it has begun to scan. So an ordinary
	// one never does, whatever the size of the corpus.
	sliceWork       = 2 << 20
	allowancePerRow = 8

	// keyWork is that of building or looking up a dictionaryKey, sortWork that of one candidate, and termWork that of one
	// term in a row's score.
	keyWork     = 96
	postingWork = 3
	sortWork    = 32
	termWork    = 16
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
	// Yield, if set, is called after each time slice of a costly search, without any lock. If it returns false, the
	// search ends without hits.
	Yield func() (shouldContinue bool)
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
	// remainingWork is that of the current time slice. isStopped is set once Yield has returned false.
	remainingWork int
	isStopped     bool

	segment *segment
	// table has the rows of segment that the search covers. Later ones are invisible at its generation.
	table       rowTable
	indexNumber int
	// sparseTerms and denseTerms are those of the query that the segment has. denseTerms is ordered by descending bound.
	sparseTerms, denseTerms []segmentTerm
	// denseCopies is memory for the dense terms of a segment that can still gain rows.
	denseCopies []*denseCopy
	*rangeScan
}

// denseCopy is a denseList with its own rows. It shares the counts, of which a later row changes no earlier one.
type denseCopy struct {
	denseList
	bitmap rowBitmap
}

var searchPool = sync.Pool{New: func() any { return &search{rangeScan: new(rangeScan)} }}

// Search returns the hits of query by descending score, then ascending id. They are nil only if Yield has ended it.
func Search(query Query) []Hit {
	s := searchPool.Get().(*search)
	s.Query = query
	s.matcher.program = query.Predicate
	s.threshold = 1
	s.remainingWork = sliceWork
	s.shares = obtainShareTables(query.Scorer.averageLength)
	s.hits = make([]Hit, 0, query.K+1)
	for _, term := range query.Scorer.terms {
		s.terms = append(s.terms, newDictionaryKey(termKind, term))
	}
	s.counts = make([]uint8, len(s.terms))
	s.filters = make([]labelSet, len(query.Filters))
	for index, labels := range query.Filters {
		if !s.chargeWork(len(labels) * keyWork) {
			break
		}
		s.filters[index].labels = make([]dictionaryKey, 0, len(labels))
		// A repeated label would cost another pass over its rows.
		for _, label := range slices.Compact(slices.Sorted(slices.Values(labels))) {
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
	if s.isStopped {
		hits = nil
	}
	for _, copied := range s.denseCopies {
		copied.denseList = denseList{}
	}
	clear(s.sparseTerms[:cap(s.sparseTerms)])
	clear(s.denseTerms[:cap(s.denseTerms)])
	clear(s.cursors[:cap(s.cursors)])
	*s = search{terms: s.terms[:0], sparseTerms: s.sparseTerms, denseTerms: s.denseTerms, denseCopies: s.denseCopies, rangeScan: s.rangeScan}
	searchPool.Put(s)
	return hits
}

func (s *search) scanIndex(index *Index) {
	for _, s.segment = range index.listSegments() {
		if s.chargeWork(len(s.terms) * keyWork) {
			s.scanSegment()
		}
	}
}

// chargeWork reports whether the search goes on. The caller holds no lock.
func (s *search) chargeWork(work int) bool {
	s.remainingWork -= work
	if s.remainingWork < 0 {
		s.endTimeSlice()
	}
	return !s.isStopped
}

func (s *search) endTimeSlice() {
	s.remainingWork = sliceWork
	s.isStopped = s.isStopped || s.Yield != nil && !s.Yield()
}

func (s *search) scanSegment() {
	if !s.findTerms() {
		return
	}
	s.remainingWork += len(s.table.rows) * allowancePerRow
	// narrowest is the filter whose rows are the fewest.
	var narrowest *labelSet
	for index := range s.filters {
		filter := &s.filters[index]
		if !s.selectRows(filter) {
			return
		}
		if narrowest == nil || filter.rowCount < narrowest.rowCount {
			narrowest = filter
		}
	}
	for first := 0; first < len(s.table.rows) && !s.isStopped; {
		end := min(first+max(rangeGrowth*s.scannedCount/minRangeRows, 1)*minRangeRows, len(s.table.rows))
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

// findTerms sets s.table, s.sparseTerms and s.denseTerms, and reports whether a row of the segment can be a hit.
func (s *search) findTerms() bool {
	s.segment.mutex.RLock()
	defer s.segment.mutex.RUnlock()
	s.table = s.segment.rowTable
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
			found.dense = s.freezeDenseList(found.dense)
			s.denseTerms = append(s.denseTerms, found)
		}
	}
	slices.SortFunc(s.denseTerms, func(a, b segmentTerm) int { return cmp.Compare(b.bound, a.bound) })
	return boundSum >= s.threshold
}

// freezeDenseList returns a form of list, that of the next element of s.denseTerms, which no later row changes.
func (s *search) freezeDenseList(list *denseList) *denseList {
	if s.segment.isPacked {
		return list
	}
	if len(s.denseCopies) == len(s.denseTerms) {
		s.denseCopies = append(s.denseCopies, new(denseCopy))
	}
	copied := s.denseCopies[len(s.denseTerms)]
	copy(copied.bitmap[:], list.rows[:(len(s.table.rows)+63)/64])
	copied.denseList = denseList{repeats: list.repeats, rows: &copied.bitmap, counts: list.counts}
	return &copied.denseList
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

// offerRow adds a row of the filters to the hits if it is visible, matches the predicate and is among the best so far.
// It returns its work.
func (s *search) offerRow(index uint16) (work int) {
	offered := &s.table.rows[index]
	if !offered.isVisible(s.Generation) {
		return 0
	}
	id, attributes := wire.CutSized(s.table.getRowBytes(int(index)))
	summary, attributes := cutTextSummary(attributes)
	if summary.hasVariant && s.Scorer.rules == Format4Rules {
		return 0
	}
	isMatch, work := s.matcher.matchRow(attributes)
	if !isMatch {
		return work
	}
	hit := Hit{ID: slices.Clip(id), Score: s.scoreRow(index, summary.wordCount), Created: offered.created, IndexNumber: s.indexNumber}
	if rank, _ := slices.BinarySearchFunc(s.hits, hit, compareHits); rank < s.K {
		work += len(s.hits) - rank
		s.hits = slices.Insert(s.hits, rank, hit)
	}
	if len(s.hits) >= s.K {
		s.hits = s.hits[:s.K]
		s.threshold = s.Scorer.computeThreshold(s.hits[s.K-1].Score)
	}
	return work + sortWork + len(s.terms)*termWork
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
