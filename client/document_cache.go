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
)

const (
	defaultDocumentCacheBytes = 256 << 20
	// An epoch ends when it has received this fraction of the limit.
	epochsPerLimit = 64
	// The oldest bodies that exceed the limit less a reserve are withdrawn from the gateways, so that they are not evicted
	// while a read that refers to them is in flight. The reserve is this many epochs, and twice the recent lag.
	reservedEpochCount = 8
	// The lag loses 1/lagDecayDivisor with each epoch.
	lagDecayDivisor = 16
	// maxEpochCount is far below the 32,768 epochs that a gateway can tell apart.
	maxEpochCount = 4096
	// cachedBodyOverheadBytes is about the memory of a body's slots, key and cachedBody.
	cachedBodyOverheadBytes = 192
	// prefetchedBodyBytes is the part of a body after which the hardware prefetcher keeps up.
	prefetchedBodyBytes = 384
	// evictionLookahead is a prefetch distance, in keys.
	evictionLookahead = 8
)

// DefaultDocumentCache is used by the clients whose Options have none.
var DefaultDocumentCache = NewDocumentCache(defaultDocumentCacheBytes)

// DocumentCache keeps the texts, labels and properties of the documents that searches have returned, so that a gateway
// sends each once. It changes no answer, and clients of different clusters can share it. It is safe for concurrent use.
//
// A body is kept under its history, id and written generation, which name one immutable value, so nothing is
// invalidated. Bodies are evicted in the order of the epoch in which they were last received or renewed, within an hour.
// Each request tells the gateway the range of epochs that is held.
type DocumentCache struct {
	id         uint64
	limitBytes int
	seed       maphash.Seed
	// encodedState is the encoding of the genpinv1.DocumentCache that requests carry.
	encodedState atomic.Pointer[[]byte]

	savedBytes        atomic.Int64
	repeatedReadCount atomic.Int64

	// addedBytes counts the bodies that the cache lacked when it received them, up to the start of the current epoch.
	addedBytes atomic.Int64
	// lagBytes is the most that addedBytes has grown during one recent read.
	lagBytes atomic.Int64
	// pendingUpdates is a stack of the updates that the holder of mutex has yet to apply.
	pendingUpdates atomic.Pointer[cacheUpdate]

	// No response waits for mutex. Once a few did, each would be woken by its predecessor, and the wake-ups would limit the
	// reads of the whole process. See journal/client-document-cache.md.
	mutex  sync.Mutex
	bodies bodyTable
	// epochs[0] has the number firstEpoch, and the last one is current.
	epochs     []cacheEpoch
	firstEpoch uint32
	sizeBytes  int
	// epochAddedBytes is the current epoch's part of addedBytes.
	epochAddedBytes int
	// The next call of expireEpochs evicts the first expiringEpochCount epochs.
	expiringEpochCount int
	isExpiryScheduled  bool
}

// cacheUpdate has the bodies of one response that enter the current epoch.
type cacheUpdate struct {
	previous *cacheUpdate
	bodies   []keptBody
}

type keptBody struct {
	body *cachedBody
	// isReceived is false for a renewal.
	isReceived bool
}

type cacheEpoch struct {
	// keys includes those that a later epoch has received again, and sizeBytes does not.
	keys      []uint64
	sizeBytes int
	// receivedBytes is the size of the bodies that entered the epoch with CACHE_ACTION_STORE.
	receivedBytes int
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
	c.mutex.Lock()
	defer c.applyUpdatesAndUnlock()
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
	}
	c.bodies.resizeSlots(minBodySlotCount)
	c.beginEpoch()
	return c
}

func (c *DocumentCache) getCurrentEpoch() uint32 { return c.firstEpoch + uint32(len(c.epochs)) - 1 }

func (c *DocumentCache) beginEpoch() {
	c.epochs = append(c.epochs, cacheEpoch{})
	state := genpinv1.DocumentCache{Id: c.id, Epoch: c.getCurrentEpoch(), OldestEpoch: c.firstEpoch, AcceptsRenewals: true}
	excessBytes := c.sizeBytes - c.limitBytes/epochsPerLimit*(epochsPerLimit-reservedEpochCount) + 2*int(c.lagBytes.Load())
	c.lagBytes.Add(-c.lagBytes.Load() / lagDecayDivisor)
	c.addedBytes.Add(int64(c.epochAddedBytes))
	c.epochAddedBytes = 0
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

// observeLag takes the addedBytes at the start of a read that has ended. Without it, a backlog would make reads outlast
// the reserve, and their repetitions would sustain the backlog. A lost update only delays the effect.
func (c *DocumentCache) observeLag(startAddedBytes int64) {
	if lagBytes := min(c.addedBytes.Load()-startAddedBytes, int64(c.limitBytes)); lagBytes > c.lagBytes.Load() {
		c.lagBytes.Store(lagBytes)
	}
}

// evictOldestBodies evicts bodies of the oldest epoch until c.sizeBytes is at most targetBytes. It drops an empty
// epoch, unless that is the current one.
func (c *DocumentCache) evictOldestBodies(targetBytes int) {
	oldest := &c.epochs[0]
	slots := c.bodies.getSlots()
	for ; oldest.sizeBytes > 0 && c.sizeBytes > targetBytes; oldest.keys = oldest.keys[1:] {
		slots.prefetchSlot(oldest.keys[min(2*evictionLookahead, len(oldest.keys)-1)])
		if later, _ := slots.findBody(oldest.keys[min(evictionLookahead, len(oldest.keys)-1)]); later != nil {
			arena.PrefetchValue(later)
		}
		if body, index := slots.findBody(oldest.keys[0]); body != nil && body.epoch == c.firstEpoch {
			c.bodies.deleteBody(index)
			oldest.sizeBytes -= body.getSize()
			c.sizeBytes -= body.getSize()
		}
	}
	if oldest.sizeBytes == 0 && len(c.epochs) > 1 {
		*oldest = cacheEpoch{}
		c.epochs = c.epochs[1:]
		c.firstEpoch++
		c.expiringEpochCount = max(c.expiringEpochCount-1, 0)
	}
}

// exchangeBodies completes the documents whose body the gateway has omitted, keeps those that have CACHE_ACTION_STORE or
// CACHE_ACTION_RENEW, and reports whether all are complete.
func (c *DocumentCache) exchangeBodies(historyID uint64, documents []encodedDocument) (isComplete bool) {
	c.findBodies(historyID, documents)
	isComplete = true
	var update *cacheUpdate
	for i := range documents {
		document := &documents[i]
		switch document.action {
		case genpinv1.CacheAction_CACHE_ACTION_STORE:
			if document.cached == nil || !bytes.Equal(document.cached.encoded, document.body) {
				document.cached = &cachedBody{key: document.key, historyID: historyID, encoded: bytes.Clone(document.body)}
			}
		case genpinv1.CacheAction_CACHE_ACTION_LOAD, genpinv1.CacheAction_CACHE_ACTION_RENEW:
			// Another document may have the same key.
			if document.cached == nil || !bytes.HasPrefix(document.cached.encoded, document.header) {
				isComplete = false
				continue
			}
			document.body = document.cached.encoded
		default:
			continue
		}
		if document.action != genpinv1.CacheAction_CACHE_ACTION_LOAD {
			if update == nil {
				update = &cacheUpdate{bodies: make([]keptBody, 0, len(documents)-i)}
			}
			update.bodies = append(update.bodies, keptBody{document.cached, document.action == genpinv1.CacheAction_CACHE_ACTION_STORE})
		}
	}
	if update != nil {
		c.postUpdate(update)
	}
	return isComplete
}

// findBodies sets the key and the cached body of each document.
func (c *DocumentCache) findBodies(historyID uint64, documents []encodedDocument) {
	slots := c.bodies.getSlots()
	// Nearly every access misses the CPU's caches, so each kind has its own loop, in which the misses overlap.
	for i := range documents {
		documents[i].key = maphash.Bytes(c.seed, documents[i].header) ^ historyID
		slots.prefetchSlot(documents[i].key)
	}
	for i := range documents {
		if documents[i].cached, _ = slots.findBody(documents[i].key); documents[i].cached != nil {
			arena.PrefetchValue(documents[i].cached)
		}
	}
	for i := range documents {
		if body := documents[i].cached; body != nil && body.historyID == historyID && body.key == documents[i].key {
			arena.Prefetch(body.encoded[:min(len(body.encoded), prefetchedBodyBytes)])
		} else {
			documents[i].cached = nil
		}
	}
}

// postUpdate applies update, or leaves it to the goroutine that holds c.mutex.
func (c *DocumentCache) postUpdate(update *cacheUpdate) {
	for update.previous = c.pendingUpdates.Load(); !c.pendingUpdates.CompareAndSwap(update.previous, update); {
		update.previous = c.pendingUpdates.Load()
	}
	if c.mutex.TryLock() {
		c.applyUpdatesAndUnlock()
	}
}

// applyUpdatesAndUnlock is the only way to release c.mutex, because postUpdate relies on its holder.
func (c *DocumentCache) applyUpdatesAndUnlock() {
	for {
		for update := c.pendingUpdates.Swap(nil); update != nil; update = update.previous {
			for _, kept := range update.bodies {
				c.keepBody(kept.body, kept.isReceived)
			}
		}
		c.scheduleExpiry()
		c.mutex.Unlock()
		if c.pendingUpdates.Load() == nil || !c.mutex.TryLock() {
			return
		}
	}
}

// keepBody puts body into the current epoch.
func (c *DocumentCache) keepBody(body *cachedBody, isReceived bool) {
	previous := c.bodies.putBody(body)
	if previous != nil {
		c.epochs[previous.epoch-c.firstEpoch].sizeBytes -= previous.getSize()
		c.sizeBytes -= previous.getSize()
	} else {
		c.epochAddedBytes += body.getSize()
	}
	current := &c.epochs[len(c.epochs)-1]
	if previous == nil || previous.epoch != c.getCurrentEpoch() {
		current.keys = append(current.keys, body.key)
		// If renewals ended epochs, they would cause further renewals.
		if isReceived {
			current.receivedBytes += body.getSize()
		}
	}
	body.epoch = c.getCurrentEpoch()
	current.sizeBytes += body.getSize()
	c.sizeBytes += body.getSize()
	if current.receivedBytes > c.limitBytes/epochsPerLimit {
		c.beginEpoch()
	}
	for c.sizeBytes > c.limitBytes {
		c.evictOldestBodies(c.limitBytes)
	}
	for len(c.epochs) > maxEpochCount {
		c.evictOldestBodies(0)
	}
}
