package check

import (
	"math/bits"

	"github.com/bilmora/genpin/internal/bench/source"
)

const initialTableSize = 1 << 10

// entryTable is a hash table with linear probing, in which the keys of one customer are adjacent. An answer looks up
// about 13 of them, and with a map each lookup had cache misses of its own.
type entryTable struct {
	// keys has a power of two of elements, of which at most half are used. 0 is no valid key, and marks the others.
	keys    []source.Key
	entries []versionEntry
	count   int
}

func newEntryTable(size int) *entryTable {
	return &entryTable{keys: make([]source.Key, size), entries: make([]versionEntry, size)}
}

// findIndex returns the index of key, or else the unused one at which it belongs.
func (t *entryTable) findIndex(key source.Key) int {
	// Only large accounts have more than two devices for a contract. Their keys are spread.
	group := uint64(key.Index()) | uint64(key.Device()/2)<<32
	index, _ := bits.Mul64(group*0x9e3779b97f4a7c15, uint64(len(t.keys)))
	for t.keys[index] != key && t.keys[index] != 0 {
		index = (index + 1) & uint64(len(t.keys)-1)
	}
	return int(index)
}

// get returns the zero entry if key is absent.
func (t *entryTable) get(key source.Key) versionEntry {
	index := t.findIndex(key)
	if t.keys[index] == 0 {
		return versionEntry{}
	}
	return t.entries[index]
}

func (t *entryTable) put(key source.Key, entry versionEntry) {
	index := t.findIndex(key)
	if t.keys[index] == 0 {
		t.keys[index] = key
		t.count++
	}
	t.entries[index] = entry
	if 2*t.count > len(t.keys) {
		t.grow()
	}
}

func (t *entryTable) grow() {
	larger := newEntryTable(2 * len(t.keys))
	for index, key := range t.keys {
		if key != 0 {
			larger.put(key, t.entries[index])
		}
	}
	*t = *larger
}
