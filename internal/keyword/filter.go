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
	// rowCount is at least the size of rows.
	rows     rowBitmap
	rowCount int
}

// selectRows reports whether any row of s matches.
func (l *labelSet) selectRows(s *segment) bool {
	words := l.rows[:(len(s.rows)+63)/64]
	clear(words)
	l.rowCount = 0
	for _, label := range l.labels {
		list := s.findList(label.key, label.hash)
		if list == nil {
			continue
		}
		l.rowCount += int(list.length)
		if dense := s.getDenseList(list); dense != nil {
			for index := range words {
				words[index] |= dense.rows[index]
			}
			continue
		}
		for _, labelled := range s.getPostings(list) {
			l.rows.addRow(labelled.getRow())
		}
	}
	return l.rowCount > 0
}

// appendRows appends a posting for each of the rows in [first, end). first is a multiple of 64, and so is end unless it is the last.
func (l *labelSet) appendRows(postings []posting, s *segment, first, end int) []posting {
	for index := first / 64; index < (end+63)/64; index++ {
		for word := l.rows[index]; word != 0; word &= word - 1 {
			row := 64*index + bits.TrailingZeros64(word)
			postings = append(postings, newPosting(row, 0, s.lengths[row]))
		}
	}
	return postings
}

// predicateMatcher evaluates a predicate on rows.
type predicateMatcher struct {
	program *predicate.Program
	labels  []string
}

// isMatch takes the bytes of a row after its textSummary.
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
