package vector

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/bilmora/genpin/internal/predicate"
)

// A column of its own takes about 400 bytes, however few entries it has. So a segment
// has at most maxOwnColumnCount, which hold every type of the 1,024 properties of a document. The entries of all others
// share one overflow column, in which each key begins with its columnDigest. A column can have entries in both places.
const maxOwnColumnCount = 4096

// columnDigest stands for a predicate.Column, whose name can be much longer than its keys.
type columnDigest [16]byte

func computeColumnDigest(name predicate.Column) columnDigest {
	digest := sha256.Sum256(append([]byte{byte(name.Type)}, name.Property...))
	return columnDigest(digest[:])
}

// unsortedOverflow is the overflow column of a tail. It holds no pointers. The zero value is empty.
type unsortedOverflow struct {
	keyBytes []byte
	entries  []overflowEntry
	// lastEntries has the index of each column's last entry, plus 1.
	lastEntries map[columnDigest]uint32
}

type overflowEntry struct {
	keyEnd int
	row    uint32
	// previous is the index of the column's previous entry, plus 1.
	previous uint32
}

func (o *unsortedOverflow) addKey(column columnDigest, row uint32, key []byte) {
	if o.lastEntries == nil {
		o.lastEntries = map[columnDigest]uint32{}
	}
	o.keyBytes = append(append(o.keyBytes, column[:]...), key...)
	o.entries = append(o.entries, overflowEntry{keyEnd: len(o.keyBytes), row: row, previous: o.lastEntries[column]})
	o.lastEntries[column] = uint32(len(o.entries))
}

// addColumn adds the entries of source, whose rows it does not translate.
func (o *unsortedOverflow) addColumn(name predicate.Column, source *sortedColumn) {
	column := computeColumnDigest(name)
	for index := range source.countKeys() {
		for _, row := range source.getRows(index) {
			o.addKey(column, row, source.getKey(index))
		}
	}
}

// getKey returns the key of an entry with its digest.
func (o *unsortedOverflow) getKey(index uint32) []byte {
	if index == 0 {
		return o.keyBytes[:o.entries[0].keyEnd]
	}
	return o.keyBytes[o.entries[index-1].keyEnd:o.entries[index].keyEnd]
}

func (o *unsortedOverflow) addMatches(column columnDigest, comparison *predicate.Expression, matches *filterEvaluator) {
	for next := o.lastEntries[column]; next > 0; next = o.entries[next-1].previous {
		matches.countLookup()
		if comparison.IsSatisfiedBy(string(o.getKey(next - 1)[len(column):])) {
			matches.getListedRows().add(o.entries[next-1].row)
		}
	}
}

func (o *unsortedOverflow) sortKeys() *sortedColumn {
	order := make([]uint32, len(o.entries))
	for index := range order {
		order[index] = uint32(index)
	}
	slices.SortFunc(order, func(a, b uint32) int { return bytes.Compare(o.getKey(a), o.getKey(b)) })
	sorted := newSortedColumn()
	sorted.keyBytes = make([]byte, 0, len(o.keyBytes))
	for position, index := range order {
		sorted.rows = append(sorted.rows, o.entries[index].row)
		if position+1 == len(order) || !bytes.Equal(o.getKey(index), o.getKey(order[position+1])) {
			sorted.endKey(o.getKey(index))
		}
	}
	return sorted
}

// addOverflowMatches is addMatches for one column of the overflow column c.
func (c *sortedColumn) addOverflowMatches(column columnDigest, comparison *predicate.Expression, matches *filterEvaluator) {
	prefix := string(column[:])
	start, end := c.findKey(prefix), c.findKeyAfterPrefix(prefix)
	switch {
	case start == end:
	case comparison.Kind == predicate.Below:
		matches.addRows(c.rows[c.entryStarts[start]:c.entryStarts[c.findKey(prefix+comparison.Bound)]])
	case comparison.Kind == predicate.AtLeast:
		matches.addRows(c.rows[c.entryStarts[c.findKey(prefix+comparison.Bound)]:c.entryStarts[end]])
	default:
		for _, key := range comparison.Keys {
			c.addSetMatches([]string{prefix + key}, matches)
		}
	}
}

// addOverflowMatches adds the rows whose entries in the overflow column satisfy a comparison.
func (s *attributes) addOverflowMatches(name predicate.Column, comparison *predicate.Expression, matches *filterEvaluator) {
	if s.sortedOverflow != nil {
		s.sortedOverflow.addOverflowMatches(computeColumnDigest(name), comparison, matches)
	} else if len(s.tailOverflow.entries) > 0 {
		s.tailOverflow.addMatches(computeColumnDigest(name), comparison, matches)
	}
}
