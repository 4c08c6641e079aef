package mvcc

import (
	"bytes"

	"github.com/bilmora/genpin/internal/arena"
)

// memoryExporter visits the stripes in order, and each in (tag, key) order.
// Between lock acquisitions it holds only the position at which to resume.
type memoryExporter struct {
	exportRange
	engine *memoryEngine

	stripeIndex      int
	tag              uint64
	key, subkey      []byte
	resumeGeneration uint64
}

// Export implements Reader.
func (e *memoryEngine) Export(floor, generation uint64) (Exporter, error) {
	generations, err := e.beginExport(floor, generation)
	if err != nil {
		return nil, err
	}
	return &memoryExporter{exportRange: generations, engine: e, resumeGeneration: generation}, nil
}

// Next implements Exporter.
func (x *memoryExporter) Next(buffer []byte, targetBytes int) ([]byte, bool, error) {
	if err := x.checkOpen(); err != nil {
		return buffer, false, err
	}
	targetLength := len(buffer) + max(targetBytes, 1)
	for x.stripeIndex < stripeCount && len(buffer) < targetLength {
		s := &x.engine.stripes[x.stripeIndex]
		s.exportMutex.RLock()
		if s.buckets == nil {
			s.exportMutex.RUnlock()
			return buffer, false, ErrClosed
		}
		buffer = x.exportStripe(s, buffer, min(targetLength, len(buffer)+maxBytesPerLock))
		s.exportMutex.RUnlock()
	}
	return buffer, x.stripeIndex == stripeCount, nil
}

// exportStripe appends versions for the duration of one lock acquisition.
func (x *memoryExporter) exportStripe(s *stripe, buffer []byte, targetLength int) []byte {
	memory := &x.engine.memory
	versionCount := 0
	index, _ := s.findKey(memory, x.tag, x.key)
	for ; index < s.getBucketCount(); index++ {
		prefetchAhead(memory, s, index)
		bucket := s.getBucket(index)
		if bucket == 0 {
			continue
		}
		found := getBucketRecord(memory, bucket)
		versions := newCursor(memory, &found)
		if getBucketTag(bucket) == x.tag && bytes.Equal(found.key, x.key) {
			versions.seek(x.subkey, x.resumeGeneration)
		} else {
			versions.seek(nil, x.generation)
		}
		for keyFlag := byte(0); versions.isValid(); versionCount++ {
			current := versions.current
			subkey, generation := current.getSubkey(), current.getGeneration()
			if versionCount == maxVersionsPerLock || len(buffer) >= targetLength {
				x.setPosition(getBucketTag(bucket), found.key, subkey, generation)
				return buffer
			}
			if generation > x.generation {
				versions.advance(subkey, x.generation)
				continue
			}
			stored := current.getStoredValue(memory)
			valueLength := x.engine.dictionary.getValueLength(stored)
			buffer = appendChunkHeader(buffer, found.key, subkey, valueLength, generation, current.getFlags()|keyFlag)
			buffer = x.engine.dictionary.appendValue(buffer, stored)
			keyFlag = flagSameKey
			if generation > x.floor {
				versions.next()
			} else {
				versions.advance(subkey, 0)
			}
		}
	}
	x.stripeIndex++
	x.setPosition(0, nil, nil, x.generation)
	return buffer
}

func (x *memoryExporter) setPosition(tag uint64, key, subkey []byte, generation uint64) {
	x.tag, x.key, x.subkey = tag, append(x.key[:0], key...), append(x.subkey[:0], subkey...)
	x.resumeGeneration = generation
}

// prefetchAhead prefetches the record of a later bucket and the values of a nearer
// one, whose record an earlier call has usually prefetched.
func prefetchAhead(memory *arena.Arena, s *stripe, index int) {
	const recordDistance, valueDistance = 12, 4
	if index+recordDistance >= s.getBucketCount() {
		return
	}
	if bucket := s.getBucket(index + recordDistance); bucket != 0 {
		memory.PrefetchBlock(arena.Address(bucket&addressMask), recordPrefetchBytes)
	}
	if bucket := s.getBucket(index + valueDistance); bucket != 0 {
		for current := entry(getBucketRecord(memory, bucket).root); len(current) > 0; current = current[current.getSize():] {
			if current.hasReference() {
				memory.PrefetchBlock(current.getAddress(), valuePrefetchBytes)
			}
		}
	}
}
