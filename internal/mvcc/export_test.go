package mvcc

import (
	"bytes"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// NewStressedMemoryEngine returns a memory engine with tiny nodes and only the
// hash bits of hashMask, so that small tests build deep trees and collisions.
func NewStressedMemoryEngine(hashMask uint64) Engine { return newMemoryEngine(48, hashMask) }

// CountComparisons returns options whose engine adds its key comparisons to count.
func CountComparisons(options PebbleOptions, count *atomic.Int64) PebbleOptions {
	options.comparer = newPebbleComparer()
	options.comparer.Compare = func(first, second []byte) int {
		count.Add(1)
		return bytes.Compare(first, second)
	}
	return options
}

// KeyCountingEngine adds KeyCount to the statistics of a Pebble engine, by reading all of it.
type KeyCountingEngine struct{ Engine }

func (e KeyCountingEngine) GetStatistics() Statistics {
	statistics := e.Engine.GetStatistics()
	_ = e.Engine.(*pebbleEngine).withIterator(func(iterator *pebble.Iterator) error {
		var previous []byte
		for valid := iterator.SeekGE([]byte{kindVersion}); valid; valid = iterator.Next() {
			if prefix := iterator.Key()[:getKeyPrefixLength(iterator.Key())]; !bytes.Equal(prefix, previous) {
				previous = bytes.Clone(prefix)
				statistics.KeyCount++
			}
		}
		return nil
	})
	return statistics
}
