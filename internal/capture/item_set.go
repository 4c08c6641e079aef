package capture

import (
	"cmp"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/bilmora/genpin/internal/capture/mapping"
)

// itemSet holds hashes of items, in buckets so that it grows and sorts in small steps. After sort, items cannot be
// added, and the other methods are safe for concurrent use.
type itemSet struct {
	seeds   [2]maphash.Seed
	buckets [256]itemBucket
}

type itemBucket struct {
	items []hashedItem
	// isKept has an element for each of items.
	isKept []atomic.Bool
}

type hashedItem struct {
	keyHash   [2]uint64
	valueHash uint64
}

func compareKeyHashes(x, y hashedItem) int {
	return cmp.Or(cmp.Compare(x.keyHash[0], y.keyHash[0]), cmp.Compare(x.keyHash[1], y.keyHash[1]))
}

func newItemSet() *itemSet {
	return &itemSet{seeds: [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}}
}

func (s *itemSet) findBucket(key mapping.Key) (*itemBucket, hashedItem) {
	item := hashedItem{keyHash: [2]uint64{maphash.Comparable(s.seeds[0], key), maphash.Comparable(s.seeds[1], key)}}
	return &s.buckets[byte(item.keyHash[1])], item
}

func (s *itemSet) add(key mapping.Key, valueHash uint64) {
	bucket, item := s.findBucket(key)
	item.valueHash = valueHash
	bucket.items = append(bucket.items, item)
}

// sort also drops repeated keys, which ListItems gives after a retry.
func (s *itemSet) sort() {
	var sorters sync.WaitGroup
	for index := range s.buckets {
		bucket := &s.buckets[index]
		sorters.Go(func() {
			slices.SortFunc(bucket.items, compareKeyHashes)
			bucket.items = slices.CompactFunc(bucket.items, func(x, y hashedItem) bool { return x.keyHash == y.keyHash })
			bucket.isKept = make([]atomic.Bool, len(bucket.items))
		})
	}
	sorters.Wait()
}

// keep records that a row gives the item with key, if the set has one. wasKept is set if an earlier row did.
func (s *itemSet) keep(key mapping.Key) (valueHash uint64, isFound, wasKept bool) {
	bucket, item := s.findBucket(key)
	index, isFound := slices.BinarySearchFunc(bucket.items, item, compareKeyHashes)
	if !isFound {
		return 0, false, false
	}
	return bucket.items[index].valueHash, true, bucket.isKept[index].Swap(true)
}

// isLeftover reports whether the set has an item with key that is not kept.
func (s *itemSet) isLeftover(key mapping.Key) bool {
	bucket, item := s.findBucket(key)
	index, isFound := slices.BinarySearchFunc(bucket.items, item, compareKeyHashes)
	return isFound && !bucket.isKept[index].Load()
}

func (s *itemSet) hasLeftovers() bool {
	for _, bucket := range s.buckets {
		for index := range bucket.isKept {
			if !bucket.isKept[index].Load() {
				return true
			}
		}
	}
	return false
}
