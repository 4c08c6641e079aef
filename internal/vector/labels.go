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

func countWords(rowCount int) int { return (rowCount + 63) / 64 }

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

// resize returns an empty bitmap for rowCount rows, reusing the memory of b.
func (b bitmap) resize(rowCount int) bitmap {
	b = resizeSlice(b, countWords(rowCount))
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
		dense.addRows(p.list)
		*p = posting{dense: dense}
	}
	if p.dense != nil {
		p.dense.add(row)
	} else {
		p.list = append(p.list, row)
	}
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
	// members has the rows, unless those are all below rowCapacity.
	members bitmap
	// postingsMutex guards postings, tailColumns and tailOverflow, which grow in a tail. A sorted segment has sortedColumns
	// and sortedOverflow instead. That is nil if it would be empty.
	postingsMutex  sync.RWMutex
	postings       map[string]*posting
	tailColumns    map[predicate.Column]*tailColumn
	tailOverflow   unsortedOverflow
	sortedColumns  map[predicate.Column]*sortedColumn
	sortedOverflow *sortedColumn
}
