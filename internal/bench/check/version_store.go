package check

import "github.com/bilmora/genpin/internal/bench/source"

const versionChunkSize = 1 << 14

// linkStrides says which versions a link can point to: link i leads to the nearest older version whose
// ordinal is a multiple of linkStrides[i]. A hot key has tens of thousands of versions inside one lease.
var linkStrides = [...]uint32{1, 8, 64, 512, 4096}

// version is the state of a key from a generation on. Generation 0 is the initial load.
type version struct {
	generation uint64
	stamp      source.Stamp
}

// newestEntry is the newest version of a key. It is small, because the model keeps one for every key that was written.
type newestEntry struct {
	version
	// previous is the position of the version that this one has superseded, or 0.
	previous  uint32
	isWritten bool
}

// versionEntry is a superseded version.
type versionEntry struct {
	version
	// ordinal counts the key's versions from 1, and starts again after a discarded one.
	ordinal uint32
	// links are positions of superseded entries, or 0.
	links [len(linkStrides)]uint32
}

type versionChunk struct {
	entries []versionEntry
	// supersededAt is the highest generation that superseded an entry.
	supersededAt uint64
}

// versionStore holds the versions that live events wrote. It contains no pointer per key or version, so its
// size does not lengthen garbage collection.
type versionStore struct {
	// newestByIndex replaces newest for documents, whose indexes are dense.
	newest        *entryTable
	newestByIndex []newestEntry
	chunks        []versionChunk
	// discardedCount is the number of entries before chunks[0]. Positions start at 1.
	discardedCount uint32
}

func newVersionStore() *versionStore { return &versionStore{newest: newEntryTable()} }

func newDocumentVersionStore(idCount int) *versionStore {
	return &versionStore{newestByIndex: make([]newestEntry, idCount)}
}

func (s *versionStore) getNewest(key source.Key) (entry newestEntry, exists bool) {
	if int(key.Index()) < len(s.newestByIndex) {
		entry = s.newestByIndex[key.Index()]
	} else {
		entry = s.newest.get(key)
	}
	return entry, entry.isWritten
}

// add records a version. Generations of one key must not decrease.
func (s *versionStore) add(key source.Key, added version) {
	entry, exists := s.getNewest(key)
	if exists && entry.generation < added.generation {
		entry.previous = s.appendSuperseded(s.linkEntry(entry), added.generation)
	}
	entry.version, entry.isWritten = added, true
	if s.newest == nil {
		s.newestByIndex[key.Index()] = entry
	} else {
		s.newest.put(key, entry)
	}
}

// linkEntry returns newest with the links to the versions before it.
func (s *versionStore) linkEntry(newest newestEntry) versionEntry {
	entry := versionEntry{version: newest.version, ordinal: 1}
	if previous := s.getSuperseded(newest.previous); previous != nil {
		entry.ordinal, entry.links = previous.ordinal+1, previous.links
		for i, stride := range linkStrides {
			if previous.ordinal%stride == 0 {
				entry.links[i] = newest.previous
			}
		}
	}
	return entry
}

func (s *versionStore) appendSuperseded(entry versionEntry, generation uint64) (position uint32) {
	if len(s.chunks) == 0 || len(s.chunks[len(s.chunks)-1].entries) == versionChunkSize {
		s.chunks = append(s.chunks, versionChunk{entries: make([]versionEntry, 0, versionChunkSize)})
	}
	chunk := &s.chunks[len(s.chunks)-1]
	chunk.entries, chunk.supersededAt = append(chunk.entries, entry), generation
	return s.discardedCount + uint32((len(s.chunks)-1)*versionChunkSize+len(chunk.entries))
}

// getSuperseded returns the entry at position, or nil if there is none or it was discarded.
func (s *versionStore) getSuperseded(position uint32) *versionEntry {
	if position <= s.discardedCount {
		return nil
	}
	offset := position - s.discardedCount - 1
	return &s.chunks[offset/versionChunkSize].entries[offset%versionChunkSize]
}

// find returns the version that is visible at generation, which must not be below the last floor.
func (s *versionStore) find(key source.Key, generation uint64) (found version, exists bool) {
	newest, exists := s.getNewest(key)
	if newest.generation <= generation {
		return newest.version, exists
	}
	entry := s.getSuperseded(newest.previous)
	for entry != nil && entry.generation > generation {
		// The longest link that does not pass the version is taken, and else the shortest.
		links := entry.links
		for i := len(links) - 1; i >= 0; i-- {
			if entry = s.getSuperseded(links[i]); entry != nil && entry.generation > generation {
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
func (s *versionStore) discardBelow(floor uint64) {
	for len(s.chunks) > 1 && s.chunks[0].supersededAt <= floor {
		s.chunks[0], s.chunks = versionChunk{}, s.chunks[1:]
		s.discardedCount += versionChunkSize
	}
}
