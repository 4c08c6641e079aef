// Package cache holds encoded documents by (id, written generation). That pair names one immutable value, so nothing
// is ever invalidated. See journal/gateway-documents.md.
package cache

import (
	"bytes"
	"hash/maphash"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/bilmora/genpin/internal/arena"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/wire"
)

const (
	segmentBytes = 256 << 10
	// The cache misses of lookupChunkSize lookups overlap.
	lookupChunkSize = 32
	// A small budget has smaller segments. One that exceeded it would be allocated and dropped for every body.
	minSegmentCount = 8
	// cacheEntryOverheadBytes is the index's memory for one body.
	cacheEntryOverheadBytes = 88
)

// Entry is one version of a document.
type Entry struct {
	ID         []byte
	Generation uint64
	// Body is the encoded Document without its score, or nil. It is immutable.
	Body []byte
	// ClientKey names the body in a ClientIndex. It is 0 unless the client may keep the body.
	ClientKey uint64
	// HeldBytes is the size of the body if the client holds it, in which case Body is nil. Otherwise it is 0.
	HeldBytes int
	// NeedsRenewal is set if the client holds the body, and should move it to its current epoch.
	NeedsRenewal bool
}

// GetBodySize returns the size of the body, wherever that is.
func (e *Entry) GetBodySize() int { return len(e.Body) + e.HeldBytes }

// Statistics describe a Cache.
type Statistics struct {
	Bytes     int
	HitCount  int
	MissCount int
}

// Cache is safe for concurrent use.
//
// Bodies are appended to segments and never modified, so a response can refer to one without a copy or a lock, and
// the garbage collector sees one pointer per segment. The oldest segment is dropped first; a body that is used
// shortly before that is appended again.
type Cache struct {
	mutex        sync.RWMutex
	budget, size int
	seed         maphash.Seed
	locations    *locationTable
	// segments[0] has the number firstSegment.
	segments     []cacheSegment
	firstSegment uint32
	// The first expiredCount segments get no further bodies, and are dropped by RunExpiry.
	expiredCount int
	// deadBytes is the part of size that no location refers to.
	deadBytes int
	bodyCollector
	lookupCount atomic.Int64
	missCount   atomic.Int64
	// header is scratch memory.
	header []byte
}

// bodyLocation is a range of a cache segment.
type bodyLocation struct{ segment, start, end uint32 }

type cacheSegment struct {
	data      []byte
	versions  []documentVersion
	deadBytes int
}

// New returns a cache that holds up to budget bytes.
func New(budget int) *Cache {
	return &Cache{
		budget: budget, seed: maphash.MakeSeed(), locations: newLocationTable(),
		bodyCollector: bodyCollector{newestGenerations: map[uint64]uint64{}},
	}
}

// encodeHeader sets c.header to the fields that begin a body.
func (c *Cache) encodeHeader(id []byte, generation uint64) {
	c.header = AppendHeader(c.header[:0], id, generation)
}

// AppendHeader appends the fields of a body that precede the stored ones.
func AppendHeader(destination, id []byte, generation uint64) []byte {
	destination = wire.AppendBytes(destination, storewire.DocumentID, id)
	return wire.AppendVarint(destination, storewire.DocumentGeneration, generation)
}

func (c *Cache) getVersion(id []byte, generation uint64) documentVersion {
	return documentVersion{maphash.Bytes(c.seed, id), generation}
}

// FindBodies sets the body of each hit that is cached. Several calls run concurrently.
func (c *Cache) FindBodies(hits []Entry) {
	c.lookupCount.Add(int64(len(hits)))
	for chunk := range slices.Chunk(hits, lookupChunkSize) {
		for agingMask := c.findChunk(chunk); agingMask != 0; agingMask &= agingMask - 1 {
			c.appendAgain(&chunk[bits.TrailingZeros32(agingMask)])
		}
	}
}

// findChunk sets bit i of agingMask if the body of hits[i] will be dropped soon. Nearly every access misses the CPU's
// caches, so each kind of access has its own short loop, in which the misses overlap.
func (c *Cache) findChunk(hits []Entry) (agingMask uint32) {
	var keys [lookupChunkSize]uint64
	for i := range hits {
		keys[i] = c.getVersion(hits[i].ID, hits[i].Generation).getKey()
	}
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for _, key := range keys[:len(hits)] {
		c.locations.Prefetch(key)
	}
	isNearlyFull := c.size > c.budget*3/4
	for i := range hits {
		if location, exists := c.locations.Get(keys[i]); exists {
			hits[i].Body = c.getBody(location)
			arena.PrefetchValue(&hits[i].Body[0])
			if isNearlyFull && int(location.segment-c.firstSegment) < len(c.segments)/4 {
				agingMask |= 1 << i
			}
		}
	}
	var headerBuffer [128]byte
	for i := range hits {
		if h := &hits[i]; !bytes.HasPrefix(h.Body, AppendHeader(headerBuffer[:0], h.ID, h.Generation)) {
			h.Body = nil // it is missing, or another document has the same key
			agingMask &^= 1 << i
			c.missCount.Add(1)
		}
	}
	return agingMask
}

func (c *Cache) appendAgain(h *Entry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.header = c.header[:0]
	h.Body = c.appendBody(c.getVersion(h.ID, h.Generation), h.Body)
}

// AddBody converts a StoredDocument to an encoded Document without its score, caches that and returns it.
func (c *Cache) AddBody(id []byte, generation uint64, stored []byte) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, content := storewire.SplitDocument(stored)
	c.encodeHeader(id, generation)
	version := c.getVersion(id, generation)
	// Reads that are in flight together often miss the same body.
	if location, exists := c.locations.Get(version.getKey()); exists && bytes.HasPrefix(c.getBody(location), c.header) {
		return c.getBody(location)
	}
	c.recordAddition(version)
	return c.appendBody(version, content)
}

// appendBody stores c.header and content.
func (c *Cache) appendBody(version documentVersion, content []byte) []byte {
	c.removeLocation(version.getKey())
	size := len(c.header) + len(content)
	if count := len(c.segments); count == c.expiredCount || len(c.segments[count-1].data)+size > cap(c.segments[count-1].data) {
		capacity := max(size, min(segmentBytes, c.budget/minSegmentCount))
		c.segments = append(c.segments, cacheSegment{data: make([]byte, 0, capacity)})
		c.size += capacity
	}
	segment := &c.segments[len(c.segments)-1]
	start := len(segment.data)
	segment.data, segment.versions = append(append(segment.data, c.header...), content...), append(segment.versions, version)
	c.locations.Put(version.getKey(), bodyLocation{c.firstSegment + uint32(len(c.segments)-1), uint32(start), uint32(start + size)})
	body := segment.data[start:]
	for c.size += cacheEntryOverheadBytes; c.size > c.budget && len(c.segments) > 0; {
		c.dropOldestSegment()
	}
	return body
}

func (c *Cache) dropOldestSegment() {
	oldest := c.segments[0]
	for _, version := range oldest.versions {
		if location, exists := c.locations.Get(version.getKey()); exists && location.segment == c.firstSegment {
			c.locations.Delete(version.getKey())
			c.recordEviction(version)
		}
	}
	c.size -= cap(oldest.data) + len(oldest.versions)*cacheEntryOverheadBytes
	c.deadBytes -= oldest.deadBytes
	c.expiredCount = max(c.expiredCount-1, 0)
	c.segments[0] = cacheSegment{}
	c.segments, c.firstSegment = c.segments[1:], c.firstSegment+1
}

func (c *Cache) getBody(location bodyLocation) []byte {
	return c.segments[location.segment-c.firstSegment].data[location.start:location.end]
}

// GetStatistics returns the size, and the lookups since the start.
func (c *Cache) GetStatistics() Statistics {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	missCount := int(c.missCount.Load())
	return Statistics{Bytes: c.size, HitCount: int(c.lookupCount.Load()) - missCount, MissCount: missCount}
}
