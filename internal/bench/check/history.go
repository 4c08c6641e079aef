package check

import "github.com/bilmora/genpin/internal/bench/source"

const historyChunkSize = 1 << 14

// linkStrides says which versions a link can point to: link i leads to the nearest older version whose
// ordinal is a multiple of linkStrides[i]. A hot key has tens of thousands of versions inside one lease.
var linkStrides = [...]uint32{1, 8, 64, 512, 4096}

// version is the state of a key from a generation on. Generation 0 is the initial load.
type version struct {
	generation uint64
	stamp      source.Stamp
}

type historyEntry struct {
	version
	// ordinal counts the key's live versions from 1.
	ordinal uint32
	// links are positions of superseded entries, or 0.
	links [len(linkStrides)]uint32
}

type historyChunk struct {
	entries []historyEntry
	// supersededAt is the highest generation that superseded an entry.
	supersededAt uint64
}

// history holds the versions that live events wrote. It contains no pointer per key or version, so its
// size does not lengthen garbage collection.
type history struct {
	// newestByIndex replaces newest for documents. An answer has 20 of them, and a map lookup has several cache misses.
	newest        map[source.Key]historyEntry
	newestByIndex []historyEntry
	chunks        []historyChunk
	// discardedCount is the number of entries before chunks[0]. Positions start at 1.
	discardedCount uint32
}

func newHistory() *history { return &history{newest: map[source.Key]historyEntry{}} }

func newDocumentHistory(slotCount int) *history {
	return &history{newestByIndex: make([]historyEntry, slotCount)}
}

func (h *history) getNewest(key source.Key) (entry historyEntry, exists bool) {
	if int(key.Index()) < len(h.newestByIndex) {
		entry = h.newestByIndex[key.Index()]
	} else {
		entry = h.newest[key]
	}
	return entry, entry.ordinal > 0
}

// add records a version. Generations of one key must not decrease.
func (h *history) add(key source.Key, added version) {
	entry, exists := h.getNewest(key)
	if exists && entry.generation < added.generation {
		position := h.appendSuperseded(entry, added.generation)
		for i, stride := range linkStrides {
			if entry.ordinal%stride == 0 {
				entry.links[i] = position
			}
		}
	}
	if !exists || entry.generation < added.generation {
		entry.ordinal++
	}
	entry.version = added
	if h.newest == nil {
		h.newestByIndex[key.Index()] = entry
	} else {
		h.newest[key] = entry
	}
}

func (h *history) appendSuperseded(entry historyEntry, generation uint64) (position uint32) {
	if len(h.chunks) == 0 || len(h.chunks[len(h.chunks)-1].entries) == historyChunkSize {
		h.chunks = append(h.chunks, historyChunk{entries: make([]historyEntry, 0, historyChunkSize)})
	}
	chunk := &h.chunks[len(h.chunks)-1]
	chunk.entries, chunk.supersededAt = append(chunk.entries, entry), generation
	return h.discardedCount + uint32((len(h.chunks)-1)*historyChunkSize+len(chunk.entries))
}

// getSuperseded returns the entry at position, or nil if there is none or it was discarded.
func (h *history) getSuperseded(position uint32) *historyEntry {
	if position <= h.discardedCount {
		return nil
	}
	offset := position - h.discardedCount - 1
	return &h.chunks[offset/historyChunkSize].entries[offset%historyChunkSize]
}

// find returns the version that is visible at generation, which must not be below the last floor.
func (h *history) find(key source.Key, generation uint64) (found version, exists bool) {
	newest, exists := h.getNewest(key)
	if !exists {
		return version{}, false
	}
	entry := &newest
	for entry != nil && entry.generation > generation {
		// The longest link that does not pass the version is taken, and else the shortest.
		links := entry.links
		for i := len(links) - 1; i >= 0; i-- {
			if entry = h.getSuperseded(links[i]); entry != nil && entry.generation > generation {
				break
			}
		}
	}
	if entry == nil {
		return version{}, false
	}
	return entry.version, true
}

// discardBelow frees versions that no generation at or above floor can see.
func (h *history) discardBelow(floor uint64) {
	for len(h.chunks) > 1 && h.chunks[0].supersededAt <= floor {
		h.chunks[0], h.chunks = historyChunk{}, h.chunks[1:]
		h.discardedCount += historyChunkSize
	}
}
