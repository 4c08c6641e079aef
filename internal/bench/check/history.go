package check

import "github.com/bilmora/genpin/internal/bench/source"

const historyChunkSize = 1 << 14

// linkStrides says which versions a link can point to: link i leads to the nearest older version whose
// ordinal is a multiple of linkStrides[i]. A hot key has tens of thousands of versions inside one lease.
var linkStrides = [...]uint32{1, 32, 1024}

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
	newest map[source.Key]historyEntry
	chunks []historyChunk
	// discardedCount is the number of entries before chunks[0]. Positions start at 1.
	discardedCount uint32
}

func newHistory() *history { return &history{newest: map[source.Key]historyEntry{}} }

// add records a version. Generations of one key must not decrease.
func (h *history) add(key source.Key, added version) {
	entry, exists := h.newest[key]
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
	h.newest[key] = entry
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
	newest, exists := h.newest[key]
	if !exists {
		return version{}, false
	}
	entry := &newest
	for entry != nil && entry.generation > generation {
		next := h.getSuperseded(entry.links[0])
		for _, link := range entry.links[1:] {
			if target := h.getSuperseded(link); target != nil && target.generation > generation {
				next = target
			}
		}
		entry = next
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
