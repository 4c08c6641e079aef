package check

import (
	"iter"
	"math/bits"

	"github.com/bilmora/genpin/internal/bench/source"
)

const (
	stripeBits  = 8
	stripeCount = 1 << stripeBits
)

// entryTable is a hash table with linear probing, in which the keys of one customer are adjacent. An answer looks up
// about 13 of them, and with a map each lookup had cache misses of its own.
//
// Its stripes grow one at a time. Growing 30 million keys at once would stop the checker for seconds.
type entryTable struct {
	stripes [stripeCount]entryStripe
	count   int
}

type entryStripe struct {
	// At most half of keys are used. 0 is no valid key, and marks the others.
	keys    []source.Key
	entries []versionEntry
	count   int
}

func newEntryTable() *entryTable {
	t := &entryTable{}
	for index := range t.stripes {
		// The sizes differ, so that the stripes are not full at the same time.
		t.stripes[index].resize(stripeCount + index)
	}
	return t
}

func hashKey(key source.Key) uint64 {
	// Only large accounts have more than two devices for a contract. Their keys are spread.
	group := uint64(key.Index()) | uint64(key.Device()/2)<<32
	return group * 0x9e3779b97f4a7c15
}

func (t *entryTable) getStripe(key source.Key) *entryStripe {
	return &t.stripes[hashKey(key)>>(64-stripeBits)]
}

// findIndex returns the index of key, or else the unused one at which it belongs.
func (s *entryStripe) findIndex(key source.Key) int {
	index, _ := bits.Mul64(hashKey(key)<<stripeBits, uint64(len(s.keys)))
	for s.keys[index] != key && s.keys[index] != 0 {
		index++
		if index == uint64(len(s.keys)) {
			index = 0
		}
	}
	return int(index)
}

// get returns the zero entry if key is absent.
func (t *entryTable) get(key source.Key) versionEntry {
	s := t.getStripe(key)
	index := s.findIndex(key)
	if s.keys[index] == 0 {
		return versionEntry{}
	}
	return s.entries[index]
}

func (t *entryTable) put(key source.Key, entry versionEntry) {
	s := t.getStripe(key)
	index := s.findIndex(key)
	if s.keys[index] == 0 {
		s.keys[index] = key
		s.count++
		t.count++
	}
	s.entries[index] = entry
	if 2*s.count > len(s.keys) {
		s.resize(2 * len(s.keys))
	}
}

func (s *entryStripe) resize(size int) {
	old := *s
	s.keys = make([]source.Key, size)
	s.entries = make([]versionEntry, size)
	for oldIndex, key := range old.keys {
		if key != 0 {
			index := s.findIndex(key)
			s.keys[index] = key
			s.entries[index] = old.entries[oldIndex]
		}
	}
}

// iterateKeys yields all keys in the order of a hash of their customers, beginning with the stripe firstStripe.
func (t *entryTable) iterateKeys(firstStripe int) iter.Seq[source.Key] {
	return func(yield func(source.Key) bool) {
		for offset := range stripeCount {
			for _, key := range t.stripes[(firstStripe+offset)%stripeCount].keys {
				if key != 0 && !yield(key) {
					return
				}
			}
		}
	}
}
