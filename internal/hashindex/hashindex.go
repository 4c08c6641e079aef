// Package hashindex is a hash table with linear probing, for keys that are hashes already. Unlike a Go map, it lets
// the 20 lookups of a search be prefetched together.
package hashindex

import (
	"iter"

	"github.com/bilmora/genpin/internal/arena"
)

const minBucketCount = 64

// bucket is unused if its key is 0.
type bucket[V any] struct {
	key   uint64
	value V
}

// Table maps hashes to values. The keys 0 and 1 collide, so a caller verifies a value as for any other collision.
// It is not safe for concurrent modification.
type Table[V any] struct {
	// buckets has a length that is a power of two, and is at most half full.
	buckets []bucket[V]
	count   int
}

// New returns an empty table.
func New[V any]() Table[V] { return Table[V]{buckets: make([]bucket[V], minBucketCount)} }

// Len returns the number of keys.
func (t *Table[V]) Len() int { return t.count }

func (t *Table[V]) getHome(key uint64) int { return int(key & uint64(len(t.buckets)-1)) }

func (t *Table[V]) getNext(index int) int { return (index + 1) & (len(t.buckets) - 1) }

// findBucket returns the index of the bucket that holds key, or else of the unused one at which its probing ends.
func (t *Table[V]) findBucket(key uint64) int {
	key = max(key, 1)
	index := t.getHome(key)
	for t.buckets[index].key != 0 && t.buckets[index].key != key {
		index = t.getNext(index)
	}
	return index
}

// Prefetch starts loading the first bucket that a lookup of key reads.
func (t *Table[V]) Prefetch(key uint64) { arena.PrefetchValue(&t.buckets[t.getHome(key)]) }

// Get returns the value of key, or the zero value.
func (t *Table[V]) Get(key uint64) (value V, exists bool) {
	found := &t.buckets[t.findBucket(key)]
	return found.value, found.key != 0
}

// Put adds or replaces the value of key.
func (t *Table[V]) Put(key uint64, value V) {
	index := t.findBucket(key)
	if t.buckets[index].key == 0 {
		t.count++
	}
	t.buckets[index] = bucket[V]{max(key, 1), value}
	if 2*t.count <= len(t.buckets) {
		return
	}
	previous := t.buckets
	t.buckets = make([]bucket[V], 2*len(previous))
	for _, moved := range previous {
		if moved.key != 0 {
			t.buckets[t.findBucket(moved.key)] = moved
		}
	}
}

// Delete removes key if it exists, and moves back the keys whose probing passed its bucket.
func (t *Table[V]) Delete(key uint64) {
	hole := t.findBucket(key)
	if t.buckets[hole].key == 0 {
		return
	}
	mask := len(t.buckets) - 1
	for index := t.getNext(hole); t.buckets[index].key != 0; index = t.getNext(index) {
		if (index-t.getHome(t.buckets[index].key))&mask >= (index-hole)&mask {
			t.buckets[hole] = t.buckets[index]
			hole = index
		}
	}
	t.buckets[hole] = bucket[V]{}
	t.count--
}

// Values yields every value, in no particular order.
func (t *Table[V]) Values() iter.Seq[V] {
	return func(yield func(V) bool) {
		for _, used := range t.buckets {
			if used.key != 0 && !yield(used.value) {
				return
			}
		}
	}
}
