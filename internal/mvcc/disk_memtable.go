package mvcc

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync/atomic"
)

// memtableFilterWords gives a few bits to each key of a full memtable.
const memtableFilterWords = 2048

// memtable holds the versions of a disk engine that are not yet in its trees.
type memtable struct {
	engine          *memoryEngine
	firstGeneration uint64
	// filter has a bit set for the bucket of each key. It spares most other keys the cache misses of a search of engine.
	filter [memtableFilterWords]atomic.Uint64
}

// addBucket must precede the first mutation of a key in bucket.
func (m *memtable) addBucket(bucket uint64) {
	if !m.mayHaveBucket(bucket) {
		m.filter[bucket/64%memtableFilterWords].Or(1 << (bucket % 64))
	}
}

func (m *memtable) mayHaveBucket(bucket uint64) bool {
	return m.filter[bucket/64%memtableFilterWords].Load()&(1<<(bucket%64)) != 0
}

func newMemtable(firstGeneration uint64) *memtable {
	engine := newMemoryEngine(defaultNodeBytes, 1<<hashBits-1)
	// A backfill that begins after every generation makes the engine store each mutation, and skip none.
	engine.backfills = []backfillInterval{{maxGeneration, maxGeneration}}
	return &memtable{engine: engine, firstGeneration: firstGeneration}
}

// memtableCursor iterates over the versions of one memtable, tombstones included, that a generation sees in a span.
type memtableCursor struct {
	// current is valid if isValid.
	current nodeEntry
	isValid bool

	table *memtable
	// entries are the encoded versions that follow current, in buffer. If hasMore, the memtable continues at resumeSubkey.
	buffer, entries []byte
	resumeSubkey    []byte
	hasMore         bool
}

func (c *memtableCursor) start(table *memtable, span *subkeySpan, generation uint64) error {
	c.table = table
	c.entries = nil
	c.resumeSubkey = append(c.resumeSubkey[:0], span.start...)
	c.hasMore = table.firstGeneration <= generation && table.mayHaveBucket(span.bucket)
	return c.advance(span, generation)
}

func (c *memtableCursor) advance(span *subkeySpan, generation uint64) error {
	for len(c.entries) == 0 && c.hasMore {
		if err := c.copyEntries(span, generation); err != nil {
			return err
		}
	}
	c.isValid = len(c.entries) > 0
	if c.isValid {
		c.entries = c.current.decodeNext(c.entries)
	}
	return nil
}

// copyEntries sets entries for the duration of one lock acquisition.
func (c *memtableCursor) copyEntries(span *subkeySpan, generation uint64) error {
	e := c.table.engine
	s, tag := e.splitHash(e.hashKey(span.key))
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.buckets == nil {
		return errStale
	}
	_, found := s.findKey(&e.memory, tag, span.key)
	versions := newCursor(&e.memory, &found)
	versions.seek(c.resumeSubkey, generation)
	c.buffer = c.buffer[:0]
	c.hasMore = false
	for subkeyCount := 0; versions.isValid(); subkeyCount++ {
		subkey := versions.current.getSubkey()
		if !span.hasSubkey(subkey) {
			break
		}
		if subkeyCount == maxVersionsPerLock || len(c.buffer) >= maxBytesPerLock {
			c.resumeSubkey = append(c.resumeSubkey[:0], subkey...)
			c.hasMore = true
			break
		}
		if versions.current.getGeneration() > generation {
			versions.advance(subkey, generation)
		}
		if current := versions.current; versions.isAtSubkey(subkey) {
			value := current.getStoredValue(&e.memory)
			c.buffer = appendChunkVersion(c.buffer, nil, subkey, value, current.getGeneration(), current.getFlags()|flagSameKey)
			if span.isPoint {
				break
			}
			versions.advance(subkey, 0)
		}
	}
	c.entries = c.buffer
	return nil
}

// bucketChanges are versions of one bucket, ascending by (key, subkey) and then descending by generation.
type bucketChanges struct {
	bucket   uint64
	versions []nodeEntry
}

// appendVersions appends the versions that the generations from floor to generation see, in the order of an export.
func (m *memtable) appendVersions(versions []nodeEntry, floor, generation uint64, pause func()) ([]nodeEntry, error) {
	const chunkBytes = 128 << 10
	exporter, err := m.engine.Export(min(floor, generation), generation)
	if err != nil {
		return nil, err
	}
	defer exporter.Close()
	versions = slices.Grow(versions, int(m.engine.GetStatistics().VersionCount))
	for isDone := false; !isDone; pause() {
		var chunk []byte
		chunk, isDone, err = exporter.Next(make([]byte, 0, chunkBytes+chunkBytes/8), chunkBytes)
		if errors.Is(err, ErrClosed) {
			return nil, errStale
		} else if err != nil {
			return nil, err
		}
		// A version of a chunk is encoded like an entry without history.
		for entry := (nodeEntry{}); len(chunk) > 0; versions = append(versions, entry) {
			chunk = entry.decodeNext(chunk)
		}
	}
	return versions, nil
}

// groupVersions returns the changes of each bucket, in ascending order. versions is one or more exports in a row. Of two
// versions of a subkey with the same generation, the first is kept.
func (e *DiskEngine) groupVersions(versions []nodeEntry) []bucketChanges {
	var groups []bucketChanges
	for len(versions) > 0 {
		count := 1
		for count < len(versions) && isSuccessor(&versions[count-1], &versions[count]) {
			count++
		}
		groups = append(groups, bucketChanges{e.hashKey(versions[0].key), versions[:count:count]})
		versions = versions[count:]
	}
	order := make([]indexedBucket, len(groups))
	for index, group := range groups {
		order[index] = indexedBucket{group.bucket, index}
	}
	slices.SortFunc(order, func(a, b indexedBucket) int {
		if a.bucket != b.bucket {
			return cmp.Compare(a.bucket, b.bucket)
		}
		return a.index - b.index
	})
	merged := make([]bucketChanges, 0, len(groups))
	for _, next := range order {
		last := len(merged) - 1
		if last < 0 || merged[last].bucket != next.bucket {
			merged = append(merged, groups[next.index])
			continue
		}
		joined := append(merged[last].versions, groups[next.index].versions...)
		slices.SortStableFunc(joined, func(a, b nodeEntry) int { return compareVersions(&a, &b) })
		merged[last].versions = slices.CompactFunc(joined, func(a, b nodeEntry) bool { return compareVersions(&a, &b) == 0 })
	}
	return merged
}

type indexedBucket struct {
	bucket uint64
	index  int
}

// isSuccessor reports whether next may follow previous in the versions of one key.
func isSuccessor(previous, next *nodeEntry) bool {
	return bytes.Equal(previous.key, next.key) && compareVersions(previous, next) < 0
}

func compareVersions(a, b *nodeEntry) int {
	return cmp.Or(a.compare(b.key, b.subkey), cmp.Compare(b.generation, a.generation))
}

// countVersions returns the number of the first of versions that belong to (key, subkey).
func countVersions(versions []nodeEntry, key, subkey []byte) (count int) {
	for count < len(versions) && versions[count].compare(key, subkey) == 0 {
		count++
	}
	return count
}
