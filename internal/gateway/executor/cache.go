package executor

import (
	"bytes"
	"hash/maphash"

	"github.com/bilmora/genpin/internal/wire"
)

const (
	segmentBytes = 256 << 10
	// cacheEntryOverheadBytes is the index's memory for one body.
	cacheEntryOverheadBytes = 48
	// missRatioWeight is the weight of one search in documentCache.missRatio.
	missRatioWeight = 1.0 / 512
)

// documentCache holds encoded documents by (id, written generation). That pair names one value for ever, so
// nothing is ever invalidated.
//
// Bodies are appended to segments and never modified, so a response can refer to one without a copy or a lock, and
// the garbage collector sees one pointer per segment. The oldest segment is dropped first; a body that is used
// shortly before that is appended again.
type documentCache struct {
	budget, size int
	seed         maphash.Seed
	locations    map[uint64]bodyLocation
	// segments[0] has the number firstSegment.
	segments     []cacheSegment
	firstSegment uint32
	// missRatio is the share of recent searches that lacked a body.
	missRatio float64
	header    []byte
}

type bodyLocation struct{ segment, start, end uint32 }

type cacheSegment struct {
	data []byte
	keys []uint64
}

func newDocumentCache(budget int) documentCache {
	return documentCache{budget: budget, seed: maphash.MakeSeed(), locations: map[uint64]bodyLocation{}}
}

// getKey sets c.header to the fields that begin the body, and returns their hash.
func (c *documentCache) getKey(id []byte, generation uint64) uint64 {
	c.header = wire.AppendVarint(wire.AppendBytes(c.header[:0], 1, id), 2, generation)
	return maphash.Bytes(c.seed, c.header)
}

// getBody returns the encoded Document without its score, or nil.
func (c *documentCache) getBody(id []byte, generation uint64) []byte {
	key := c.getKey(id, generation)
	location, isFound := c.locations[key]
	if !isFound {
		return nil
	}
	age := int(location.segment - c.firstSegment)
	body := c.segments[age].data[location.start:location.end]
	if !bytes.HasPrefix(body, c.header) {
		return nil // another document has the same hash
	}
	if age < len(c.segments)/4 && c.size > c.budget*3/4 {
		return c.appendBody(key, body[len(c.header):])
	}
	return body
}

// addBody converts a StoredDocument, caches it and returns it like getBody.
func (c *documentCache) addBody(id []byte, generation uint64, stored []byte) []byte {
	_, content := wire.SplitDocument(stored)
	return c.appendBody(c.getKey(id, generation), content)
}

// appendBody stores c.header and content.
func (c *documentCache) appendBody(key uint64, content []byte) []byte {
	size := len(c.header) + len(content)
	if count := len(c.segments); count == 0 || len(c.segments[count-1].data)+size > cap(c.segments[count-1].data) {
		c.segments = append(c.segments, cacheSegment{data: make([]byte, 0, max(size, segmentBytes))})
		c.size += max(size, segmentBytes)
	}
	segment := &c.segments[len(c.segments)-1]
	start := len(segment.data)
	segment.data, segment.keys = append(append(segment.data, c.header...), content...), append(segment.keys, key)
	c.locations[key] = bodyLocation{c.firstSegment + uint32(len(c.segments)-1), uint32(start), uint32(start + size)}
	body := segment.data[start:]
	for c.size += cacheEntryOverheadBytes; c.size > c.budget && len(c.segments) > 0; {
		c.dropOldestSegment()
	}
	return body
}

func (c *documentCache) dropOldestSegment() {
	oldest := c.segments[0]
	for _, key := range oldest.keys {
		if c.locations[key].segment == c.firstSegment {
			delete(c.locations, key)
		}
	}
	c.size -= cap(oldest.data) + len(oldest.keys)*cacheEntryOverheadBytes
	c.segments[0] = cacheSegment{}
	c.segments, c.firstSegment = c.segments[1:], c.firstSegment+1
}

func (c *documentCache) observeSearch(hasMissed bool) {
	c.missRatio -= c.missRatio * missRatioWeight
	if hasMissed {
		c.missRatio += missRatioWeight
	}
}
