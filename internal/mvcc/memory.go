package mvcc

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/bilmora/genpin/internal/arena"
)

// defaultNodeBytes balances the linear search and copy of one node against the
// height of the tree; see journal/store-engine.md.
const defaultNodeBytes = 768

// prefetchCount is the number of keys whose cache misses the writer overlaps.
const prefetchCount = 32

// memoryEngine keeps everything in an arena: a striped hash index from key to
// record, and under each record a B+ tree of versions, which for most keys is
// one leaf inside the record.
type memoryEngine struct {
	stripes [stripeCount]stripe
	// seed is random, so that no pattern of ids can cause collisions in the index, not even
	// the hash order of another engine's export.
	seed maphash.Seed
	// hashMask has hashBits bits set; tests clear some to force collisions.
	hashMask uint64
	// dictionary is nil unless the values are those of a graph.
	dictionary *dictionary
	memory     arena.Arena
	writeRules
	allocatedBytes atomic.Int64

	// The remaining fields belong to the writer.
	editor  treeEditor
	entries []byte
	// garbage lists the versions that superseded another or are tombstones.
	garbage garbageQueue
	// retainedTombstones lists the tombstones below the floor that a backfill needs.
	retainedTombstones garbageQueue
	imported           importedGarbage
	olderGenerations   []uint64
	closed             bool
}

// NewMemoryEngine returns an empty engine that holds its data in memory,
// outside the Go heap. Only Close releases that memory.
func NewMemoryEngine() Engine {
	return newMemoryEngine(defaultNodeBytes, 1<<hashBits-1)
}

// NewGraphMemoryEngine returns a memory engine that stores each node type and
// property name once. It accepts any value, but saves memory only on a graph's.
func NewGraphMemoryEngine() Engine {
	engine := newMemoryEngine(defaultNodeBytes, 1<<hashBits-1)
	engine.dictionary = newDictionary()
	return engine
}

func newMemoryEngine(maxNodeBytes int, hashMask uint64) *memoryEngine {
	e := &memoryEngine{seed: maphash.MakeSeed(), hashMask: hashMask}
	e.editor = treeEditor{memory: &e.memory, maxNodeBytes: maxNodeBytes}
	e.garbage.memory, e.retainedTombstones.memory = &e.memory, &e.memory
	for index := range e.stripes {
		e.stripes[index].rebuild(&e.memory)
	}
	e.updateAllocatedBytes()
	return e
}

func (e *memoryEngine) hashKey(key []byte) uint64 { return maphash.Bytes(e.seed, key) & e.hashMask }

func (e *memoryEngine) splitHash(hash uint64) (s *stripe, tag uint64) {
	return &e.stripes[hash>>tagBits%stripeCount], hash & tagMask
}

func (e *memoryEngine) selectKey(hash uint64, key []byte) {
	s, tag := e.splitHash(hash)
	e.editor.selectKey(s, tag, key)
}

func (e *memoryEngine) updateAllocatedBytes() {
	if mapped := e.memory.MappedBytes(); mapped != e.allocatedBytes.Load() {
		e.allocatedBytes.Store(mapped)
	}
}

func (e *memoryEngine) describeVersion(version entry, key []byte) versionInfo {
	stored := version.getStoredValue(&e.memory)
	return versionInfo{
		generation: version.getGeneration(),
		flags:      version.getFlags(),
		size:       len(key) + len(version.getSubkey()) + e.dictionary.getValueLength(stored),
		// Reading a large value costs a cache miss, which an engine without marks avoids.
		isMark: e.markCount.Load() > 0 && e.dictionary.isMark(stored),
	}
}

// appendVersionEntry appends a leaf entry. A large value is stored in its own
// block, so that rewriting the leaf never copies it.
func (e *memoryEngine) appendVersionEntry(node []byte, generation uint64, m *Mutation) []byte {
	stored := e.dictionary.encodeValue(m.Value)
	if len(stored) <= maxInlineBytes {
		node = appendEntryPrefix(node, m.Subkey, generation, m.encodeFlags(), len(stored))
		return append(node, stored...)
	}
	reference := uint64(e.memory.Store(stored)) | uint64(len(stored))<<arena.AddressBits
	return appendReferenceEntry(node, m.Subkey, generation, m.encodeFlags(), reference)
}

// prefetchHash is Prefetch for the writer, which needs no lock to read.
func (e *memoryEngine) prefetchHash(hash uint64, stage PrefetchStage) {
	s, tag := e.splitHash(hash)
	s.prefetchKey(&e.memory, tag, stage)
}

// Apply implements Engine.
func (e *memoryEngine) Apply(generation uint64, m Mutation) (bool, error) {
	if e.closed {
		return false, ErrClosed
	}
	if err := e.admitMutation(generation, &m); err != nil {
		return false, err
	}
	hash := e.hashKey(m.Key)
	e.selectKey(hash, m.Key)
	following := newCursor(&e.memory, &e.editor.record)
	following.current = e.editor.seek(m.Subkey, generation)
	if !following.isValid() && following.height > 0 {
		following.seek(m.Subkey, generation)
	}
	var newest versionInfo
	if following.isAtSubkey(m.Subkey) {
		newest = e.describeVersion(following.current, m.Key)
	}
	if e.isSkipped(&m, newest) {
		return false, nil
	}
	if e.isRedundant(&m, newest) {
		return true, nil
	}

	if !e.editor.hasKey() {
		e.keyCount.Add(1)
	}
	e.entries = e.appendVersionEntry(e.entries[:0], generation, &m)
	e.editor.splice(newest.generation == generation, e.entries)
	if e.recordWrite(describeMutation(generation, &m), newest) {
		e.garbage.push(garbageItem{generation, hash, m.Subkey})
	}
	e.updateAllocatedBytes()
	return true, nil
}

// GetStatistics implements Reader.
func (e *memoryEngine) GetStatistics() Statistics { return e.getStatistics(e.allocatedBytes.Load()) }

// Close implements Engine.
func (e *memoryEngine) Close() error {
	e.closed = true
	for index := range e.stripes {
		s := &e.stripes[index]
		s.lockForChange()
		s.buckets = nil
		s.unlockAfterChange()
	}
	// The Go collector must not find pointers into unmapped memory: the runtime
	// may later map its own heap there.
	e.editor, e.garbage, e.retainedTombstones = treeEditor{}, garbageQueue{}, garbageQueue{}
	e.memory.Close()
	e.updateAllocatedBytes()
	return nil
}
