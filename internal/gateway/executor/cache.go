package executor

import (
	"bytes"
	"hash/maphash"

	"github.com/bilmora/genpin/internal/wire"
)

const (
	segmentBytes = 256 << 10
	// A small budget has smaller segments. One that exceeded it would be allocated and dropped for every body.
	minSegmentCount = 8
	// cacheEntryOverheadBytes is the index's memory for one body.
	cacheEntryOverheadBytes = 88
	// missRatioWeight is the weight of one search in documentCache.missRatio.
	missRatioWeight = 1.0 / 512
)

// documentCache holds encoded documents by (id, written generation). That pair names one immutable value, so
// nothing is ever invalidated.
//
// Bodies are appended to segments and never modified, so a response can refer to one without a copy or a lock, and
// the garbage collector sees one pointer per segment. The oldest segment is dropped first; a body that is used
// shortly before that is appended again.
type documentCache struct {
	budget, size int
	seed         maphash.Seed
	locations    locationIndex
	// segments[0] has the number firstSegment.
	segments     []cacheSegment
	firstSegment uint32
	// deadBytes is the part of size that no location refers to.
	deadBytes int
	bodyCollector
	// missRatio is the share of recent searches that lacked a body.
	missRatio float64
	// Scratch memory.
	header []byte
	found  []indexSlot
}

type cacheSegment struct {
	data      []byte
	versions  []documentVersion
	deadBytes int
}

func newDocumentCache(budget int) documentCache {
	return documentCache{
		budget: budget, seed: maphash.MakeSeed(), locations: newLocationIndex(),
		bodyCollector: bodyCollector{newestGenerations: map[uint64]uint64{}},
	}
}

// encodeHeader sets c.header to the fields that begin a body.
func (c *documentCache) encodeHeader(id []byte, generation uint64) {
	c.header = wire.AppendVarint(wire.AppendBytes(c.header[:0], 1, id), 2, generation)
}

func (c *documentCache) getVersion(id []byte, generation uint64) documentVersion {
	return documentVersion{maphash.Bytes(c.seed, id), generation}
}

// getBodies sets the body of each hit that is cached. Nearly every access misses the CPU's caches, so each
// kind of access has its own short loop, in which the misses overlap.
func (c *documentCache) getBodies(hits []hit) {
	c.found = c.found[:0]
	for i := range hits {
		key := c.getVersion(hits[i].id, hits[i].generation).getKey()
		c.locations.prefetch(key)
		c.found = append(c.found, indexSlot{key: key})
	}
	for i := range c.found {
		if location, exists := c.locations.get(c.found[i].key); exists {
			c.found[i].bodyLocation = location
			hits[i].body = c.segments[location.segment-c.firstSegment].data[location.start:location.end]
			prefetchValue(&hits[i].body[0])
		}
	}
	for i, found := range c.found {
		h := &hits[i]
		if c.encodeHeader(h.id, h.generation); !bytes.HasPrefix(h.body, c.header) {
			h.body = nil // it is missing, or another document has the same key
		} else if int32(found.segment-c.firstSegment) < int32(len(c.segments)/4) && c.size > c.budget*3/4 {
			h.body = c.appendBody(c.getVersion(h.id, h.generation), h.body[len(c.header):])
		}
	}
}

// addBody converts a StoredDocument to an encoded Document without its score, caches that and returns it.
func (c *documentCache) addBody(id []byte, generation uint64, stored []byte) []byte {
	_, content := wire.SplitDocument(stored)
	c.encodeHeader(id, generation)
	version := c.getVersion(id, generation)
	c.recordAddition(version)
	return c.appendBody(version, content)
}

// appendBody stores c.header and content.
func (c *documentCache) appendBody(version documentVersion, content []byte) []byte {
	c.removeLocation(version.getKey())
	size := len(c.header) + len(content)
	if count := len(c.segments); count == 0 || len(c.segments[count-1].data)+size > cap(c.segments[count-1].data) {
		capacity := max(size, min(segmentBytes, c.budget/minSegmentCount))
		c.segments = append(c.segments, cacheSegment{data: make([]byte, 0, capacity)})
		c.size += capacity
	}
	segment := &c.segments[len(c.segments)-1]
	start := len(segment.data)
	segment.data, segment.versions = append(append(segment.data, c.header...), content...), append(segment.versions, version)
	c.locations.insert(version.getKey(), bodyLocation{c.firstSegment + uint32(len(c.segments)-1), uint32(start), uint32(start + size)})
	body := segment.data[start:]
	for c.size += cacheEntryOverheadBytes; c.size > c.budget && len(c.segments) > 0; {
		c.dropOldestSegment()
	}
	return body
}

func (c *documentCache) dropOldestSegment() {
	oldest := c.segments[0]
	for _, version := range oldest.versions {
		if location, exists := c.locations.get(version.getKey()); exists && location.segment == c.firstSegment {
			c.locations.remove(version.getKey())
			c.recordEviction(version)
		}
	}
	c.size -= cap(oldest.data) + len(oldest.versions)*cacheEntryOverheadBytes
	c.deadBytes -= oldest.deadBytes
	c.segments[0] = cacheSegment{}
	c.segments, c.firstSegment = c.segments[1:], c.firstSegment+1
}

func (c *documentCache) observeSearch(hasMissed bool) {
	c.missRatio -= c.missRatio * missRatioWeight
	if hasMissed {
		c.missRatio += missRatioWeight
	}
}
