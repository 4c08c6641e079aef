package client

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"hash/maphash"
	"sync"
	"sync/atomic"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/arena"
	"github.com/bilmora/genpin/internal/hashindex"
)

const (
	defaultDocumentCacheBytes = 256 << 20
	// An epoch ends when it has received this fraction of the limit.
	epochsPerLimit = 64
	// The oldest bodies that exceed the limit less this many epochs are withdrawn from the gateways, so that they are
	// not evicted while a read that refers to them is in flight.
	reservedEpochCount = 8
	// maxEpochCount is far below the 32,768 epochs that a gateway can tell apart.
	maxEpochCount = 4096
	// cachedBodyOverheadBytes is about the memory of a body's buckets and key.
	cachedBodyOverheadBytes = 192
	// prefetchedBodyBytes is the part of a body after which the hardware prefetcher keeps up.
	prefetchedBodyBytes = 384
)

// DefaultDocumentCache is used by the clients whose Options have none.
var DefaultDocumentCache = NewDocumentCache(defaultDocumentCacheBytes)

// DocumentCache keeps the texts, labels and properties of the documents that searches have returned, so that a gateway
// sends each once. It changes no answer, and clients of different clusters can share it. It is safe for concurrent use.
//
// A body is kept under its history, id and written generation, which name one immutable value, so nothing is
// invalidated. Bodies are evicted in the order of the epoch in which they were last received, within an hour. Each request tells the
// gateway the range of epochs that is held.
type DocumentCache struct {
	id         uint64
	limitBytes int
	seed       maphash.Seed
	// encodedState is the encoding of the genpinv1.DocumentCache that requests carry.
	encodedState atomic.Pointer[[]byte]

	savedBytes        atomic.Int64
	repeatedReadCount atomic.Int64

	mutex  sync.RWMutex
	bodies hashindex.Table[cachedBody]
	// epochs[0] has the number firstEpoch, and the last one is current.
	epochs     []cacheEpoch
	firstEpoch uint32
	sizeBytes  int
	// The next call of expireEpochs evicts the first expiringEpochCount epochs.
	expiringEpochCount int
	isExpiryScheduled  bool
}

type cachedBody struct {
	// encoded has the fields of a Document that precede its score. It is immutable.
	encoded   []byte
	historyID uint64
	epoch     uint32
}

func (b cachedBody) getSize() int { return len(b.encoded) + cachedBodyOverheadBytes }

type cacheEpoch struct {
	// keys includes those that a later epoch has received again, and sizeBytes does not.
	keys      []uint64
	sizeBytes int
}

// DocumentCacheStatistics describe a DocumentCache since its creation.
type DocumentCacheStatistics struct {
	SizeBytes int
	// SavedBytes is the size of the answers less that of the responses that were received for them.
	SavedBytes int64
	// RepeatedReadCount reads were sent again, because the gateway had omitted a body that the cache lacked.
	RepeatedReadCount int64
}

// GetStatistics returns the current size and the counters.
func (c *DocumentCache) GetStatistics() DocumentCacheStatistics {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return DocumentCacheStatistics{c.sizeBytes, c.savedBytes.Load(), c.repeatedReadCount.Load()}
}

// NewDocumentCache returns a cache that grows to limitBytes. With 0 it keeps nothing.
func NewDocumentCache(limitBytes int) *DocumentCache {
	var id [8]byte
	rand.Read(id[:])
	c := &DocumentCache{
		id:         binary.LittleEndian.Uint64(id[:]) | 1,
		limitBytes: limitBytes,
		seed:       maphash.MakeSeed(),
		bodies:     hashindex.New[cachedBody](),
	}
	c.beginEpoch()
	return c
}

func (c *DocumentCache) getCurrentEpoch() uint32 { return c.firstEpoch + uint32(len(c.epochs)) - 1 }

func (c *DocumentCache) beginEpoch() {
	c.epochs = append(c.epochs, cacheEpoch{})
	state := genpinv1.DocumentCache{Id: c.id, Epoch: c.getCurrentEpoch(), OldestEpoch: c.firstEpoch}
	excessBytes := c.sizeBytes - c.limitBytes/epochsPerLimit*(epochsPerLimit-reservedEpochCount)
	for index, epoch := range c.epochs[:len(c.epochs)-1] {
		if excessBytes <= 0 && len(c.epochs)-index <= maxEpochCount-reservedEpochCount {
			break
		}
		excessBytes -= epoch.sizeBytes
		state.OldestEpoch++
	}
	encoded, _ := state.MarshalVT() // scalar fields cannot fail
	c.encodedState.Store(&encoded)
}

func (c *DocumentCache) evictOldestEpoch() {
	for _, key := range c.epochs[0].keys {
		if body, _ := c.bodies.Get(key); body.epoch == c.firstEpoch {
			c.bodies.Delete(key)
		}
	}
	c.sizeBytes -= c.epochs[0].sizeBytes
	c.epochs[0] = cacheEpoch{}
	c.epochs = c.epochs[1:]
	c.firstEpoch++
	c.expiringEpochCount = max(c.expiringEpochCount-1, 0)
}

// loadBodies sets each key, completes the documents that have CACHE_ACTION_LOAD, and reports whether the cache holds them all.
func (c *DocumentCache) loadBodies(historyID uint64, documents []encodedDocument) bool {
	c.mutex.RLock()
	// Nearly every access misses the CPU's caches, so each kind has its own loop, in which the misses overlap.
	for i := range documents {
		documents[i].key = maphash.Bytes(c.seed, documents[i].header) ^ historyID
		c.bodies.Prefetch(documents[i].key)
	}
	for i := range documents {
		if document := &documents[i]; document.action == genpinv1.CacheAction_CACHE_ACTION_LOAD {
			document.body = nil
			if cached, _ := c.bodies.Get(document.key); cached.historyID == historyID {
				document.body = cached.encoded
				arena.Prefetch(cached.encoded[:min(len(cached.encoded), prefetchedBodyBytes)])
			}
		}
	}
	c.mutex.RUnlock()
	for _, document := range documents {
		// Another document may have the same key.
		if !bytes.HasPrefix(document.body, document.header) {
			return false
		}
	}
	return true
}

// storeBodies keeps the documents that have CACHE_ACTION_STORE. It requires loadBodies.
func (c *DocumentCache) storeBodies(historyID uint64, documents []encodedDocument) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, document := range documents {
		if document.action == genpinv1.CacheAction_CACHE_ACTION_STORE {
			c.storeBody(document.key, historyID, document.body)
		}
	}
	c.scheduleExpiry()
}

func (c *DocumentCache) storeBody(key, historyID uint64, encoded []byte) {
	body, isCached := c.bodies.Get(key)
	if isCached {
		c.epochs[body.epoch-c.firstEpoch].sizeBytes -= body.getSize()
		c.sizeBytes -= body.getSize()
	}
	current := &c.epochs[len(c.epochs)-1]
	if !isCached || body.epoch != c.getCurrentEpoch() {
		current.keys = append(current.keys, key)
	}
	if !bytes.Equal(body.encoded, encoded) {
		body.encoded = bytes.Clone(encoded)
	}
	body.historyID = historyID
	body.epoch = c.getCurrentEpoch()
	c.bodies.Put(key, body)
	current.sizeBytes += body.getSize()
	c.sizeBytes += body.getSize()
	if current.sizeBytes > c.limitBytes/epochsPerLimit {
		c.beginEpoch()
	}
	for c.sizeBytes > c.limitBytes || len(c.epochs) > maxEpochCount {
		c.evictOldestEpoch()
	}
}
