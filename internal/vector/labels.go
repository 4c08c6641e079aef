package vector

import (
	"iter"
	"math/bits"
	"slices"
	"sync"

	"github.com/bilmora/genpin/internal/predicate"
)

// bitmap is a set of rows of one segment.
type bitmap []uint64

func (b bitmap) has(row uint32) bool { return b[row/64]>>(row%64)&1 == 1 }

// getBits returns the 64 bits from row on. Those beyond the bitmap are arbitrary.
func (b bitmap) getBits(row uint32) uint64 {
	return b[row/64]>>(row%64) | b[min(int(row/64)+1, len(b)-1)]<<(64-row%64)
}

func (b bitmap) add(row uint32) { b[row/64] |= 1 << (row % 64) }

func (b bitmap) addRows(rows []uint32) {
	for _, row := range rows {
		b.add(row)
	}
}

// addBitmap adds the rows of other, which is not longer than b.
func (b bitmap) addBitmap(other bitmap) {
	b = b[:len(other)]
	for i, word := range other {
		b[i] |= word
	}
}

// intersect removes the rows that other, which has the same length, lacks.
func (b bitmap) intersect(other bitmap) {
	b = b[:len(other)]
	for i, word := range other {
		b[i] &= word
	}
}

// resize returns an empty bitmap for rowCount rows, reusing the memory of b.
func (b bitmap) resize(rowCount int) bitmap {
	wordCount := (rowCount + 63) / 64
	b = resizeSlice(b, wordCount)
	clear(b)
	return b
}

// iterateWords yields the first row and the bits of each word, restricted to rows.
func (b bitmap) iterateWords(rows span) iter.Seq2[uint32, uint64] {
	return func(yield func(uint32, uint64) bool) {
		mask := ^uint64(0) << (rows.start % 64)
		for first := rows.start &^ 63; first < rows.end; first, mask = first+64, ^uint64(0) {
			if rows.end-first < 64 {
				mask &= 1<<(rows.end-first) - 1
			}
			if !yield(first, b[first/64]&mask) {
				return
			}
		}
	}
}

// appendRows appends the members that are in rows.
func (b bitmap) appendRows(members []uint32, rows span) []uint32 {
	for first, word := range b.iterateWords(rows) {
		for ; word != 0; word &= word - 1 {
			members = append(members, first+uint32(bits.TrailingZeros64(word)))
		}
	}
	return members
}

func (b bitmap) countRows(rows span) (count int) {
	if rows.start >= rows.end {
		return 0
	}
	words := b[rows.start/64 : (rows.end+63)/64]
	for _, word := range words {
		count += bits.OnesCount64(word)
	}
	count -= bits.OnesCount64(words[0]&(1<<(rows.start%64)-1)) + bits.OnesCount64(words[len(words)-1]>>((rows.end-1)%64)>>1)
	return count
}

// posting is the rows of a segment that have one label: an unordered list while
// merging that into a bitmap is faster than merging a bitmap, and a bitmap afterwards.
type posting struct {
	list  []uint32
	dense bitmap
}

func (p *posting) add(row uint32, segmentCapacity int) {
	if p.dense == nil && len(p.list) > segmentCapacity/128 {
		dense := bitmap(nil).resize(segmentCapacity)
		p.mergeInto(dense)
		*p = posting{dense: dense}
	}
	if p.dense != nil {
		p.dense.add(row)
	} else {
		p.list = append(p.list, row)
	}
}

func (p *posting) mergeInto(union bitmap) {
	union.addRows(p.list)
	union.addBitmap(p.dense)
}

func (p *posting) visitRows(visit func(row uint32)) {
	for _, row := range p.list {
		visit(row)
	}
	for i, word := range p.dense {
		for ; word != 0; word &= word - 1 {
			visit(uint32(64*i + bits.TrailingZeros64(word)))
		}
	}
}

// appendDistinctLabels appends each set of filters without its repeated labels, each of which would cost a pass over a bitmap.
func appendDistinctLabels(distinct, filters [][]string) [][]string {
	for _, labels := range filters {
		if len(labels) > 1 {
			labels = slices.Clone(labels)
			slices.Sort(labels)
			labels = slices.Compact(labels)
		}
		distinct = append(distinct, labels)
	}
	return distinct
}

// attributes indexes the labels and properties of some rows.
type attributes struct {
	// rowCapacity exceeds every row, and is the length of every bitmap.
	rowCapacity int
	// postingsMutex guards postings and tailColumns, which grow in a tail. A sorted segment has sortedColumns instead.
	postingsMutex sync.RWMutex
	postings      map[string]*posting
	tailColumns   map[predicate.Column]tailColumn
	sortedColumns map[predicate.Column]*sortedColumn
}

// evaluateFilters sets *matches to the rows that have a label of every set of query, and match its predicate. query has
// at least one of both. scratch has limits.MaxPredicateDepth elements.
func (s *attributes) evaluateFilters(query *search, matches *bitmap, scratch []bitmap) {
	s.postingsMutex.RLock()
	defer s.postingsMutex.RUnlock()
	filters := query.filters
	if program := query.request.Predicate; program != nil {
		s.evaluateExpression(&program.Root, scratch)
		*matches = append((*matches)[:0], scratch[0]...)
	} else {
		*matches = matches.resize(s.rowCapacity)
		s.addLabelMatches(filters[0], *matches)
		filters = filters[1:]
	}
	for _, labels := range filters {
		scratch[0] = scratch[0].resize(s.rowCapacity)
		s.addLabelMatches(labels, scratch[0])
		matches.intersect(scratch[0])
	}
}

// addLabelMatches adds the rows with one of labels to matches. It needs s.postingsMutex.
func (s *attributes) addLabelMatches(labels []string, matches bitmap) {
	for _, label := range labels {
		if list := s.postings[label]; list != nil {
			list.mergeInto(matches)
		}
	}
}
