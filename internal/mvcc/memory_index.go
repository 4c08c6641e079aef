package mvcc

import (
	"bytes"
	"encoding/binary"
	"sync"

	"github.com/bilmora/genpin/internal/arena"
)

// A key's hash is a stripe index followed by a tag. A bucket is 8 bytes: the tag
// and the address of the key's record, or 0 if the bucket is empty.
const (
	stripeBits  = 8
	stripeCount = 1 << stripeBits
	tagBits     = 64 - arena.AddressBits
	hashBits    = stripeBits + tagBits
	tagMask     = 1<<tagBits - 1

	bucketBytes      = 8
	minStripeBuckets = 8
	overflowBuckets  = 8
	maxLoadPercent   = 85
	minLoadPercent   = 20
	rebuildToPercent = 68

	// recordPrefetchBytes covers a key with a few subkeys and versions.
	recordPrefetchBytes = 160
)

// stripe is one part of the key index: a linear-probing hash table that never
// wraps around and keeps its buckets sorted by (tag, key). That order is
// independent of the capacity, so an export can resume after a resize, and a
// resize is a sequential pass that reads no record.
//
// Invariant: the last two buckets are empty between operations.
type stripe struct {
	// mutex protects buckets and everything reachable from them. The writer reads
	// without it, and holds it only to publish a finished change.
	mutex spinningMutex
	// buckets is nil once the engine is closed.
	buckets []byte
	address arena.Address
	// capacity is the number of buckets that tags map to; overflow buckets follow.
	capacity uint32
	keyCount uint32

	// exportMutex protects the same data for an export, which holds it most of the
	// time and may be descheduled meanwhile. A writer that waits for mutex keeps
	// new readers out, so it waits for exportMutex first.
	exportMutex sync.RWMutex
	// The padding makes a stripe two cache lines, of which readers use the first.
	_ [40]byte
}

func (s *stripe) lockForChange() {
	s.exportMutex.Lock()
	s.mutex.Lock()
}

func (s *stripe) unlockAfterChange() {
	s.mutex.Unlock()
	s.exportMutex.Unlock()
}

func (s *stripe) getBucket(index int) uint64 {
	return binary.LittleEndian.Uint64(s.buckets[index*bucketBytes:])
}

func (s *stripe) setBucket(index int, tag uint64, address arena.Address) {
	binary.LittleEndian.PutUint64(s.buckets[index*bucketBytes:], tag<<arena.AddressBits|uint64(address))
}

func (s *stripe) getBucketCount() int { return len(s.buckets) / bucketBytes }

func getBucketTag(bucket uint64) uint64 { return bucket >> arena.AddressBits }

func getBucketRecord(memory *arena.Arena, bucket uint64) record {
	address := arena.Address(bucket & addressMask)
	memory.PrefetchBlock(address, recordPrefetchBytes)
	return decodeRecord(memory.Bytes(address))
}

func getHomeIndex(tag uint64, capacity uint32) int { return int(tag * uint64(capacity) >> tagBits) }

// findTag returns the index of the first bucket with tag, or else of the bucket
// where it would be inserted.
func (s *stripe) findTag(tag uint64) int {
	index := getHomeIndex(tag, s.capacity)
	for bucket := s.getBucket(index); bucket != 0 && getBucketTag(bucket) < tag; bucket = s.getBucket(index) {
		index++
	}
	return index
}

func (s *stripe) hasTag(index int, tag uint64) bool {
	bucket := s.getBucket(index)
	return bucket != 0 && getBucketTag(bucket) == tag
}

// findKey returns the bucket index and record of key. If key is absent it returns
// the index where it would be inserted, and a record with an empty root.
func (s *stripe) findKey(memory *arena.Arena, tag uint64, key []byte) (int, record) {
	index := s.findTag(tag)
	for ; s.hasTag(index, tag); index++ {
		candidate := getBucketRecord(memory, s.getBucket(index))
		if order := bytes.Compare(candidate.key, key); order == 0 {
			return index, candidate
		} else if order > 0 {
			break
		}
	}
	return index, record{}
}

// prefetchKey runs one stage of Reader.Prefetch. The caller is the writer or holds mutex.
func (s *stripe) prefetchKey(memory *arena.Arena, tag uint64, stage PrefetchStage) {
	if stage == prefetchBucket {
		home := s.buckets[getHomeIndex(tag, s.capacity)*bucketBytes:]
		arena.Prefetch(home[:overflowBuckets*bucketBytes/2])
		return
	}
	index := s.findTag(tag)
	if s.hasTag(index, tag) {
		memory.PrefetchBlock(arena.Address(s.getBucket(index)&addressMask), recordPrefetchBytes)
	}
}

// insertBucket inserts at index. The caller holds mutex and then calls resize.
func (s *stripe) insertBucket(index int, tag uint64, address arena.Address) {
	end := index
	for s.getBucket(end) != 0 {
		end++
	}
	copy(s.buckets[(index+1)*bucketBytes:], s.buckets[index*bucketBytes:end*bucketBytes])
	s.setBucket(index, tag, address)
	s.keyCount++
}

// removeBucket removes the bucket at index. The caller holds mutex.
func (s *stripe) removeBucket(index int) {
	end := index + 1
	for bucket := s.getBucket(end); bucket != 0 && getHomeIndex(getBucketTag(bucket), s.capacity) < end; bucket = s.getBucket(end) {
		end++
	}
	copy(s.buckets[index*bucketBytes:], s.buckets[(index+1)*bucketBytes:end*bucketBytes])
	s.setBucket(end-1, 0, 0)
	s.keyCount--
}

// resize rebuilds the table if its load is out of range or its overflow buckets
// are used up. Readers use the old table until the new one is complete.
func (s *stripe) resize(memory *arena.Arena) {
	load, capacity := uint64(s.keyCount)*100, uint64(s.capacity)
	if load > capacity*maxLoadPercent || load < capacity*minLoadPercent && capacity > minStripeBuckets ||
		s.getBucket(s.getBucketCount()-2) != 0 {
		s.rebuild(memory)
	}
}

func (s *stripe) rebuild(memory *arena.Arena) {
	capacity := max(uint32(uint64(s.keyCount)*100/rebuildToPercent), minStripeBuckets)
	end := 0
	for index := range s.getBucketCount() {
		if bucket := s.getBucket(index); bucket != 0 {
			end = max(end, getHomeIndex(getBucketTag(bucket), capacity)) + 1
		}
	}
	address, buckets := memory.Allocate((max(end, int(capacity)) + overflowBuckets) * bucketBytes)
	clear(buckets)
	next := 0
	for index := range s.getBucketCount() {
		if bucket := s.getBucket(index); bucket != 0 {
			next = max(next, getHomeIndex(getBucketTag(bucket), capacity))
			binary.LittleEndian.PutUint64(buckets[next*bucketBytes:], bucket)
			next++
		}
	}
	previous := s.address
	s.lockForChange()
	s.buckets, s.address, s.capacity = buckets, address, capacity
	s.unlockAfterChange()
	if previous != 0 {
		memory.Free(previous)
	}
}
