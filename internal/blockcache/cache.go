// Package blockcache keeps immutable byte blocks outside the Go heap, within a size limit.
//
// Eviction is CLOCK with a counter, the block's priority: a read raises it by several steps, each pass of the hand lowers
// it by one, and a block is evicted at 0. So a block that is read often outlasts any number that are read once.
package blockcache

import (
	"sync"
	"sync/atomic"

	"github.com/bilmora/genpin/internal/arena"
	"github.com/bilmora/genpin/internal/hashtable"
)

const (
	// A value of the table is a block's address, with its priority in the bits above.
	addressMask  = 1<<arena.AddressBits - 1
	priorityUnit = 1 << arena.AddressBits
	// ReadPriority is what a read adds to a priority, up to maxPriority. See journal/disk-engine.md.
	ReadPriority = 8
	maxPriority  = 31
	// blockOverheadBytes is a block's share of the table, and its header in the arena.
	blockOverheadBytes = 32
	// A block above 1/maxBlockDivisor of the capacity is not cached, because it would evict too many others.
	maxBlockDivisor = 16
	// handStride makes the hand visit the table evenly. A sequential hand would leave it dense ahead and sparse behind.
	handStride = 0x9e3779b97f4a7c15
	// prefetchBytes is the part of a block that Prefetch loads.
	prefetchBytes = 256
)

// Cache is safe for concurrent use. Keys must not be 0.
type Cache struct {
	capacityBytes int64
	usedBytes     atomic.Int64
	table         hashtable.Table

	// mutex makes its holder the writer of table and memory. Reads do not need it.
	mutex  sync.Mutex
	memory arena.Arena
	hand   uint64
}

// New returns an empty cache, which allocates memory as it fills. Only Close releases that.
func New(capacityBytes int64) *Cache { return &Cache{capacityBytes: capacityBytes} }

// AppendBlock appends the block of key to buffer, if it is cached.
func (c *Cache) AppendBlock(buffer []byte, key uint64) (extended []byte, isCached bool) {
	c.table.Visit(key, func(stored *atomic.Uint64) {
		value := stored.Load()
		if value/priorityUnit <= maxPriority-ReadPriority {
			stored.Store(value + ReadPriority*priorityUnit)
		}
		buffer = append(buffer, c.memory.Bytes(arena.Address(value&addressMask))...)
		isCached = true
	})
	return buffer, isCached
}

// PrefetchSlot starts loading into the processor's cache what any call with key needs first.
func (c *Cache) PrefetchSlot(key uint64) { c.table.Prefetch(key) }

// Prefetch returns the priority of the block of key, if that is cached, and starts loading it into the processor's cache.
func (c *Cache) Prefetch(key uint64) (priority int, isCached bool) {
	c.table.Visit(key, func(stored *atomic.Uint64) {
		value := stored.Load()
		c.memory.PrefetchBlock(arena.Address(value&addressMask), prefetchBytes)
		priority = int(value / priorityUnit)
		isCached = true
	})
	return priority, isCached
}

// Add caches a copy of block, and evicts others to make room. It does nothing if key is cached. priority is 0 for a
// block that is not known to be needed again.
func (c *Cache) Add(key uint64, block []byte, priority int) {
	byteCount := int64(len(block)) + blockOverheadBytes
	if byteCount > min(c.capacityBytes/maxBlockDivisor, arena.MaxBlockBytes) {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.table.Get(key) != 0 {
		return
	}
	for c.usedBytes.Load()+byteCount > c.capacityBytes {
		c.advanceHandLocked()
	}
	c.table.Set(key, uint64(c.memory.Store(block))+uint64(priority)*priorityUnit)
	c.usedBytes.Add(byteCount)
}

// HasRoom reports whether a block of length bytes could be added without an eviction.
func (c *Cache) HasRoom(length int) bool {
	return c.usedBytes.Load()+int64(length)+blockOverheadBytes <= c.capacityBytes
}

func (c *Cache) advanceHandLocked() {
	c.hand += handStride
	key, stored := c.table.Sample(c.hand)
	if key == 0 {
		return
	}
	if value := stored.Load(); value >= priorityUnit {
		stored.Store(value - priorityUnit)
	} else {
		c.removeLocked(key)
	}
}

// Remove evicts the block of key, and reports whether it was cached.
func (c *Cache) Remove(key uint64) (wasCached bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.removeLocked(key)
}

func (c *Cache) removeLocked(key uint64) (wasCached bool) {
	address := arena.Address(c.table.Delete(key) & addressMask)
	if address == 0 {
		return false
	}
	c.usedBytes.Add(-int64(len(c.memory.Bytes(address))) - blockOverheadBytes)
	c.memory.Free(address)
	return true
}

// GetUsedBytes returns the size of the cached blocks and of their bookkeeping. It never exceeds the capacity.
func (c *Cache) GetUsedBytes() int64 { return c.usedBytes.Load() }

// Close evicts every block and frees all memory.
func (c *Cache) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.table.Clear()
	c.memory.Close()
	c.usedBytes.Store(0)
}
