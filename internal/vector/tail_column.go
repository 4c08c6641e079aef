package vector

import (
	"bytes"
	"hash/maphash"
	"slices"
	"unsafe"

	"github.com/bilmora/genpin/internal/predicate"
)

var tailKeySeed = maphash.MakeSeed()

// tailColumn is one property column of a tail segment. A commit waits for its inserts, so it only appends to slices without
// pointers. The zero value is empty.
type tailColumn struct {
	keyBytes []byte
	keys     []tailKey
	// entries may repeat a row of a key.
	entries []tailEntry
	// slots is a hash table with linear probing of the indexes of keys, plus 1. It is at most half full.
	slots []uint32
	// extremes has one element for each row, so that a range costs the same however long the rows' lists are.
	extremes []keyExtremes
}

// tailKey is keyBytes[start:end]. lastEntry is the index of its last entry, plus 1.
type tailKey struct{ start, end, lastEntry uint32 }

// tailEntry is one row of a key. previous is the index of the key's previous entry, plus 1.
type tailEntry struct{ row, previous uint32 }

// keyExtremes has the indexes of the lowest and the highest key of a row. A range is open at one end, so it has one of
// these if it has any key.
type keyExtremes struct{ row, lowest, highest uint32 }

// getKey returns a string that shares keyBytes, whose content never changes.
func (c *tailColumn) getKey(index uint32) string {
	key := c.keyBytes[c.keys[index].start:c.keys[index].end]
	return unsafe.String(unsafe.SliceData(key), len(key))
}

// findSlot returns the slot of key, or the empty one that it would take.
func (c *tailColumn) findSlot(key string) *uint32 {
	for position := maphash.String(tailKeySeed, key); ; position++ {
		if slot := &c.slots[position&uint64(len(c.slots)-1)]; *slot == 0 || c.getKey(*slot-1) == key {
			return slot
		}
	}
}

// addKey takes the keys of one row consecutively. It does not retain key.
func (c *tailColumn) addKey(row uint32, key []byte) {
	if 2*len(c.keys) >= len(c.slots) {
		c.slots = make([]uint32, max(2*len(c.slots), 4))
		for index := range uint32(len(c.keys)) {
			*c.findSlot(c.getKey(index)) = index + 1
		}
	}
	slot := c.findSlot(unsafe.String(unsafe.SliceData(key), len(key)))
	if *slot == 0 {
		c.keys = append(c.keys, tailKey{start: uint32(len(c.keyBytes)), end: uint32(len(c.keyBytes) + len(key))})
		c.keyBytes = append(c.keyBytes, key...)
		*slot = uint32(len(c.keys))
	}
	index := *slot - 1
	c.entries = append(c.entries, tailEntry{row: row, previous: c.keys[index].lastEntry})
	c.keys[index].lastEntry = uint32(len(c.entries))

	if len(c.extremes) == 0 || c.extremes[len(c.extremes)-1].row != row {
		c.extremes = append(c.extremes, keyExtremes{row: row, lowest: index, highest: index})
	} else if last := &c.extremes[len(c.extremes)-1]; c.getKey(index) < c.getKey(last.lowest) {
		last.lowest = index
	} else if c.getKey(index) > c.getKey(last.highest) {
		last.highest = index
	}
}

// addMatches adds the rows that satisfy a comparison to the open clause of matches.
func (c *tailColumn) addMatches(comparison *predicate.Expression, matches *filterEvaluator) {
	switch {
	case comparison.Kind == predicate.Below:
		listed := matches.getListedRows()
		for _, keys := range c.extremes {
			if c.getKey(keys.lowest) < comparison.Bound {
				listed.add(keys.row)
			}
		}
	case comparison.Kind == predicate.AtLeast:
		listed := matches.getListedRows()
		for _, keys := range c.extremes {
			if c.getKey(keys.highest) >= comparison.Bound {
				listed.add(keys.row)
			}
		}
	case len(comparison.Keys) <= len(c.keys):
		for _, key := range comparison.Keys {
			matches.countLookup()
			if slot := *c.findSlot(key); slot > 0 {
				c.addKeyRows(slot-1, matches.getListedRows())
			}
		}
	default:
		for index := range uint32(len(c.keys)) {
			matches.countLookup()
			if comparison.IsSatisfiedBy(c.getKey(index)) {
				c.addKeyRows(index, matches.getListedRows())
			}
		}
	}
}

func (c *tailColumn) addKeyRows(index uint32, rows bitmap) {
	for next := c.keys[index].lastEntry; next > 0; next = c.entries[next-1].previous {
		rows.add(c.entries[next-1].row)
	}
}

func (c *tailColumn) sortKeys() *sortedColumn {
	getBytes := func(key tailKey) []byte { return c.keyBytes[key.start:key.end] }
	keys := slices.Clone(c.keys)
	slices.SortFunc(keys, func(a, b tailKey) int { return bytes.Compare(getBytes(a), getBytes(b)) })
	sorted := &sortedColumn{
		keyBytes: make([]byte, 0, len(c.keyBytes)), rows: make([]uint32, 0, len(c.entries)),
		keyStarts: make([]int, 1, len(keys)+1), entryStarts: make([]int, 1, len(keys)+1),
	}
	for _, key := range keys {
		for next := key.lastEntry; next > 0; next = c.entries[next-1].previous {
			sorted.rows = append(sorted.rows, c.entries[next-1].row)
		}
		sorted.endKey(getBytes(key))
	}
	return sorted
}
