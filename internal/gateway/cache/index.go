package cache

import (
	"github.com/bilmora/genpin/internal/arena"
)

const minIndexBuckets = 64

// bodyLocation is a range of a cache segment. It is empty only in an unused bucket.
type bodyLocation struct{ segment, start, end uint32 }

type indexBucket struct {
	key uint64
	bodyLocation
}

// locationIndex is a hash table with linear probing, for keys that are hashes already. Unlike a Go map, it lets
// the 20 lookups of a search be prefetched together.
type locationIndex struct {
	// buckets has a length that is a power of two, and is at most half full.
	buckets []indexBucket
	count   int
}

func newLocationIndex() locationIndex {
	return locationIndex{buckets: make([]indexBucket, minIndexBuckets)}
}

func (x *locationIndex) getHome(key uint64) int { return int(key & uint64(len(x.buckets)-1)) }

func (x *locationIndex) getNext(index int) int { return (index + 1) & (len(x.buckets) - 1) }

// findBucket returns the index of the bucket that holds key, or else of the unused one at which its probing ends.
func (x *locationIndex) findBucket(key uint64) int {
	index := x.getHome(key)
	for x.buckets[index].end != 0 && x.buckets[index].key != key {
		index = x.getNext(index)
	}
	return index
}

func (x *locationIndex) prefetch(key uint64) { arena.PrefetchValue(&x.buckets[x.getHome(key)]) }

func (x *locationIndex) get(key uint64) (location bodyLocation, exists bool) {
	location = x.buckets[x.findBucket(key)].bodyLocation
	return location, location.end != 0
}

// insert adds a key that is not in the index.
func (x *locationIndex) insert(key uint64, location bodyLocation) {
	if x.count++; 2*x.count > len(x.buckets) {
		previous := x.buckets
		x.buckets = make([]indexBucket, 2*len(previous))
		for _, bucket := range previous {
			if bucket.end != 0 {
				x.buckets[x.findBucket(bucket.key)] = bucket
			}
		}
	}
	x.buckets[x.findBucket(key)] = indexBucket{key, location}
}

// remove deletes a key that is in the index, and moves back the keys whose probing passed its bucket.
func (x *locationIndex) remove(key uint64) {
	hole, mask := x.findBucket(key), len(x.buckets)-1
	for index := x.getNext(hole); x.buckets[index].end != 0; index = x.getNext(index) {
		if (index-x.getHome(x.buckets[index].key))&mask >= (index-hole)&mask {
			x.buckets[hole], hole = x.buckets[index], index
		}
	}
	x.buckets[hole] = indexBucket{}
	x.count--
}
