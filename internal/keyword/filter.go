package keyword

import (
	"math/bits"
	"slices"
	"unsafe"

	"github.com/bilmora/genpin/internal/predicate"
	"github.com/bilmora/genpin/internal/wire"
)

// maxLockedLabels bounds the labels whose rows are read under one lock of a segment.
const maxLockedLabels = 16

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

// selectRows sets the rows of filter in s.table, and reports whether any may match.
func (s *search) selectRows(filter *labelSet) bool {
	words := filter.rows[:(len(s.table.rows)+63)/64]
	clear(words)
	filter.rowCount = 0
	for labels := range slices.Chunk(filter.labels, maxLockedLabels) {
		if !s.chargeWork(filter.addLabels(s.segment, labels, words)) {
			return false
		}
	}
	// The segment may have gained rows since s.table was copied.
	if usedBitCount := len(s.table.rows) % 64; usedBitCount > 0 {
		words[len(words)-1] &= 1<<usedBitCount - 1
	}
	return filter.rowCount > 0
}

// addLabels adds the rows of s that have one of labels to words, a prefix of l.rows, and returns its work.
func (l *labelSet) addLabels(s *segment, labels []dictionaryKey, words []uint64) (work int) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, label := range labels {
		work += keyWork
		list := s.findList(label.key, label.hash)
		if list == nil {
			continue
		}
		l.rowCount += int(list.length)
		if dense := s.getDenseList(list); dense != nil {
			work += len(words)
			for index := range words {
				words[index] |= dense.rows[index]
			}
			continue
		}
		work += int(list.length)
		for _, labelled := range s.getPostings(list) {
			l.rows.addRow(labelled.getRow())
		}
	}
	return work
}

// appendRows appends a posting for each of the rows in [first, end). first is a multiple of 64, and so is end unless it is the last.
func (l *labelSet) appendRows(postings []posting, table *rowTable, first, end int) []posting {
	for index := first / 64; index < (end+63)/64; index++ {
		for word := l.rows[index]; word != 0; word &= word - 1 {
			row := 64*index + bits.TrailingZeros64(word)
			postings = append(postings, newPosting(row, 0, table.lengths[row]))
		}
	}
	return postings
}

// predicateMatcher evaluates a predicate on rows.
type predicateMatcher struct {
	program *predicate.Program
	labels  []string
}

// matchRow takes the bytes of a row after its textSummary.
func (m *predicateMatcher) matchRow(encoded []byte) (isMatch bool, work int) {
	if m.program == nil {
		return true, 0
	}
	properties, encoded := wire.CutSized(encoded)
	m.labels = m.labels[:0]
	for len(encoded) > 0 {
		var label []byte
		label, encoded = wire.CutSized(encoded)
		m.labels = append(m.labels, unsafe.String(unsafe.SliceData(label), len(label)))
	}
	return m.program.MatchParsed(m.labels, properties)
}
