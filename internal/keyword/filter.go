package keyword

import (
	"math/bits"
	"unsafe"

	"github.com/bilmora/genpin/internal/predicate"
)

// dictionaryKey is a key with its hashKey.
type dictionaryKey struct {
	key  []byte
	hash uint64
}

func newDictionaryKey(kind byte, name string) dictionaryKey {
	key := append(append(make([]byte, 0, 1+len(name)), kind), name...)
	return dictionaryKey{key, hashKey(key)}
}

// labelSet is one filter of a query, and the rows of one segment that match it.
type labelSet struct {
	labels []dictionaryKey
	// A row matches if it is in bitmap, which has the sparseCount postings of the short lists, or in one of denseCounts.
	bitmap      [maxSegmentRows / 64]uint64
	sparseCount int
	denseCounts []*[maxSegmentRows]uint8
}

// selectRows reports whether any row of s matches.
func (l *labelSet) selectRows(s *segment) bool {
	clear(l.bitmap[:(len(s.rows)+63)/64])
	l.sparseCount = 0
	l.denseCounts = l.denseCounts[:0]
	for _, label := range l.labels {
		list := s.findList(label.key, label.hash)
		if list == nil {
			continue
		}
		if counts := s.getDenseCounts(list); counts != nil {
			l.denseCounts = append(l.denseCounts, counts)
			continue
		}
		for _, labelled := range s.getPostings(list) {
			l.bitmap[labelled.getRow()/64] |= 1 << (labelled.getRow() % 64)
		}
		l.sparseCount += int(list.length)
	}
	return l.sparseCount > 0 || len(l.denseCounts) > 0
}

func (l *labelSet) hasRow(row uint16) bool {
	for _, counts := range l.denseCounts {
		if counts[row] != 0 {
			return true
		}
	}
	return l.bitmap[row/64]>>(row%64)&1 != 0
}

// appendRows appends the rows of bitmap in [first, end). first is a multiple of 64, and so is end unless it is the last.
func (l *labelSet) appendRows(rows []uint16, first, end int) []uint16 {
	for index := first / 64; index < (end+63)/64; index++ {
		for word := l.bitmap[index]; word != 0; word &= word - 1 {
			rows = append(rows, uint16(64*index+bits.TrailingZeros64(word)))
		}
	}
	return rows
}

// predicateMatcher evaluates a predicate on rows.
type predicateMatcher struct {
	program *predicate.Program
	labels  []string
}

// isMatch takes the bytes of a row after its id.
func (m *predicateMatcher) isMatch(encoded []byte) bool {
	if m.program == nil {
		return true
	}
	properties, encoded := cutSized(encoded)
	m.labels = m.labels[:0]
	for len(encoded) > 0 {
		var label []byte
		label, encoded = cutSized(encoded)
		m.labels = append(m.labels, unsafe.String(unsafe.SliceData(label), len(label)))
	}
	return m.program.MatchDocument(m.labels, properties)
}
