package mvcc

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/bilmora/genpin/internal/blockcache"
	"github.com/bilmora/genpin/internal/blockio"
	"github.com/bilmora/genpin/internal/hashtable"
	"github.com/bilmora/genpin/internal/storewire"
)

const (
	// A bucket is named by bucketHashBytes of hash. Its highest bit is set, because the index has no key 0. The next is
	// set for the key of a document owner, so that ExportSharedKeys reads none.
	bucketHashBytes = 6
	bucketFlag      = 1 << (8*bucketHashBytes - 1)
	ownerFlag       = bucketFlag >> 1

	// writerPriority keeps a block that Apply has read in the cache until the next Flush needs it again. A higher
	// priority shows that the block has been found in the cache.
	writerPriority = blockcache.ReadPriority - 1

	// A replay takes as long for a mutation, and for the read of a block, as for this many bytes of log.
	mutationReplayCost = 32
	readReplayCost     = 448

	defaultLeafBytes    = 32 << 10
	defaultSegmentBytes = 1 << offsetBits
)

// DiskPool is what the disk engines of one host share: the caches of blocks and of open files, and the reader of those.
type DiskPool struct {
	cache  *blockcache.Cache
	files  *fileCache
	reader *blockio.Reader
	// filePermits has one permit for each file that a session is reading, which stays open even if files evicts it.
	filePermits *semaphore.Weighted
	// readCounts is indexed by ReadPurpose.
	readCounts [ReadPurposeCount]atomic.Uint64
}

// NewDiskPool returns a pool whose cache holds up to cacheBytes. The caller must close it after its engines.
func NewDiskPool(cacheBytes int64) *DiskPool {
	descriptorBudget := getDescriptorBudget()
	return &DiskPool{
		cache: blockcache.New(cacheBytes), files: newFileCache(descriptorBudget / 2), reader: blockio.NewReader(),
		filePermits: semaphore.NewWeighted(int64(descriptorBudget / 4)),
	}
}

// UsesIOURing reports whether the kernel allows io_uring.
func (p *DiskPool) UsesIOURing() bool { return p.reader.UsesIOURing() }

// GetReadCount returns the number of reads from segment files that purpose has caused so far.
func (p *DiskPool) GetReadCount(purpose ReadPurpose) uint64 { return p.readCounts[purpose].Load() }

// GetCachedBytes returns the size of the cache's contents.
func (p *DiskPool) GetCachedBytes() int64 { return p.cache.GetUsedBytes() }

// Close releases the cache's memory.
func (p *DiskPool) Close() {
	p.cache.Close()
	p.reader.Close()
}

// DiskEngine is an Engine that keeps its data in immutable files, called segments.
//
// Keys hash to buckets, which almost always hold one key. A bucket is a copy-on-write B+ tree of the newest version
// of each (key, subkey), and for most keys that is a single block. The index, in memory, maps each bucket to its root. So a key
// costs about 22 bytes of memory, and a read that misses the cache costs one read from the disk.
//
// Superseded versions are in history segments, which the trees point to. Those are never compacted, but deleted once
// the floor has passed them.
//
// Apply writes to a memtable. Freeze hands that to a Flush, which rewrites the affected blocks into new segments,
// moves the remaining blocks out of the segments with the most garbage and those that RequestErasure has made due, and
// returns a manifest. A manifest and the segments that it lists are a checkpoint: LoadManifest rebuilds the index from
// their footers, and reads no value.
//
// Invariants:
//   - Every applied version that the floor has not passed is in a memtable of the view, or reachable from the index.
//     A version in a memtable is at least as new as every version of its subkey in an older memtable or a tree.
//   - A segment is in the view before the index refers to it, and leaves the view only after the index and the unexpired
//     history no longer do. So a read that finds a segment or a memtable gone can start again. An import, which has no
//     readers, updates the index first.
//   - Statistics count what Collect has logically removed. The files lose it later.
type DiskEngine struct {
	fs        vfs.FS
	directory string
	pool      *DiskPool
	// seed is random, so that no pattern of ids can put many keys into one bucket. Tests clear bits of bucketMask for that.
	seed, bucketMask        uint64
	leafBytes, segmentBytes int

	index hashtable.Table
	// view is nil once the engine is closed. viewMutex serializes its changes.
	view      atomic.Pointer[diskView]
	viewMutex sync.Mutex
	damage    atomic.Pointer[error]
	writeRules

	// collectedTombstones is the generation through which the newest versions that are tombstones count as removed.
	collectedTombstones atomic.Uint64
	// The trees show which keys have changed after any generation from forgottenGeneration on. That does not rise above
	// rememberedGeneration. See ExportChanges.
	forgottenGeneration, rememberedGeneration atomic.Uint64
	// dirtyBytes and frozenBytes estimate what a Flush of the active and of the frozen memtable writes.
	dirtyBytes, frozenBytes atomic.Int64
	// fileBytes is the size of the segments in the view.
	fileBytes atomic.Int64
	erasure   diskErasure

	// These fields belong to the writer. active is nil until the first write after a Freeze.
	active                   *memtable
	superseded, tombstones   garbageLedger
	writerSession            DiskSession
	imported                 diskImport
	replayCost, garbageLimit int64

	// lastSegmentNumber, like the writer's methods of index and the counters of the segments, belongs to the Flush in
	// progress, or to the writer while there is none.
	lastSegmentNumber uint32
}

// diskView is an immutable list of the places that hold an engine's versions.
type diskView struct {
	// memtables has the newest first.
	memtables []*memtable
	segments  map[uint32]*segment
}

var _ Engine = (*DiskEngine)(nil)

// NewDiskEngine returns an empty engine whose segments are in directory. It touches no file until LoadManifest or an
// import, one of which must precede the first Freeze. They remove the files that they do not need.
func NewDiskEngine(pool *DiskPool, fs vfs.FS, directory string) *DiskEngine {
	e := &DiskEngine{
		fs: fs, directory: directory, pool: pool,
		seed: rand.Uint64(), bucketMask: ownerFlag - 1, leafBytes: defaultLeafBytes, segmentBytes: defaultSegmentBytes,
	}
	e.view.Store(&diskView{segments: map[uint32]*segment{}})
	e.rememberedGeneration.Store(maxGeneration)
	e.garbageLimit = math.MaxInt64
	e.writerSession.purpose = ReadForCommit
	return e
}

// hashKey returns the bucket of key. The result is part of the file format.
func (e *DiskEngine) hashKey(key []byte) uint64 {
	const multiplier = 0xff51afd7ed558ccd
	bucket := (xxhash.Sum64(key)^e.seed)*multiplier>>(64-8*bucketHashBytes)&e.bucketMask | bucketFlag
	if storewire.IsOwnerKey(key) {
		bucket |= ownerFlag
	}
	return bucket
}

// changeView replaces the view by a copy that change has modified.
func (e *DiskEngine) changeView(change func(next *diskView)) {
	e.viewMutex.Lock()
	defer e.viewMutex.Unlock()
	current := e.view.Load()
	next := &diskView{memtables: slices.Clone(current.memtables), segments: maps.Clone(current.segments)}
	change(next)
	var fileBytes int64
	for _, listed := range next.segments {
		fileBytes += listed.byteCount
	}
	e.fileBytes.Store(fileBytes)
	e.view.Store(next)
}

// getView returns the view, or why the engine cannot be used.
func (e *DiskEngine) getView() (*diskView, error) {
	view := e.view.Load()
	if view == nil {
		return nil, ErrClosed
	}
	return view, e.GetDamage()
}

// recordDamage makes every later call fail, and returns their error.
func (e *DiskEngine) recordDamage(segmentNumber uint32, description string) error {
	e.damage.CompareAndSwap(nil, new(fmt.Errorf("%w: %s: %s", ErrDamaged, e.getSegmentPath(segmentNumber), description)))
	return *e.damage.Load()
}

// GetDamage returns the error, which wraps ErrDamaged, of a file that could not be read, or nil.
func (e *DiskEngine) GetDamage() error {
	if damage := e.damage.Load(); damage != nil {
		return *damage
	}
	return nil
}

// Preload reads the roots of the keys that are about to be applied, all at once. It belongs to the writer.
func (e *DiskEngine) Preload(keys [][]byte) {
	e.writerSession.Reset()
	for window := range slices.Chunk(keys, prefetchCount) {
		var roots [prefetchCount]location
		for _, key := range window {
			e.index.Prefetch(e.hashKey(key))
		}
		for index, key := range window {
			roots[index] = location(e.index.Get(e.hashKey(key)))
			e.prefetchSlot(roots[index])
		}
		for _, root := range roots[:len(window)] {
			e.writerSession.prefetchBlock(e.describeBlock(root))
		}
	}
	_ = e.writerSession.loadPending() // Apply reads a missing block again, and returns the error.
}

// Apply implements Engine.
func (e *DiskEngine) Apply(generation uint64, m Mutation) (bool, error) {
	if err := e.admitMutation(generation, &m); err != nil {
		return false, err
	}
	e.writerSession.leafBytes = 0
	found, err := e.writerSession.findVersion(e, m.Key, m.Subkey, maxGeneration)
	if err != nil {
		return false, err
	}
	e.replayCost += mutationReplayCost
	if e.writerSession.leafBytes > 0 {
		e.replayCost += readReplayCost
	}
	var newest versionInfo
	if found != nil && !e.isCollected(found) {
		newest = describeMutation(found.generation, &Mutation{Key: m.Key, Subkey: m.Subkey, Value: found.value})
		newest.flags = found.flags
	}
	if e.isSkipped(&m, newest) {
		return false, nil
	}
	if e.isRedundant(&m, newest) {
		return true, nil
	}
	if e.active == nil {
		e.active = newMemtable(generation)
		e.changeView(func(next *diskView) { next.memtables = slices.Insert(next.memtables, 0, e.active) })
	}
	e.active.addBucket(e.hashKey(m.Key))
	if _, err := e.active.engine.Apply(generation, m); err != nil {
		return false, err
	}
	written := describeMutation(generation, &m)
	e.recordWrite(written, newest)
	e.recordGarbage(written, newest)
	e.dirtyBytes.Add(int64(written.size + entryOverheadBytes + e.writerSession.leafBytes))
	return true, nil
}

// TakeReplayCost estimates the time, in bytes of log, in which a restarted engine would repeat the calls of Apply since
// the previous call. A new key, and a row that is in a memtable, need no read. It belongs to the writer.
func (e *DiskEngine) TakeReplayCost() int64 {
	cost := e.replayCost
	e.replayCost = 0
	return cost
}

// isCollected reports whether newest, the newest version of its subkey, is a tombstone that counts as removed.
func (e *DiskEngine) isCollected(newest *nodeEntry) bool {
	return newest.isTombstone() && newest.generation <= e.collectedTombstones.Load()
}

// recordGarbage notes what Collect must later subtract from the statistics, after written has followed or replaced newest.
func (e *DiskEngine) recordGarbage(written, newest versionInfo) {
	if newest.isTombstone() {
		e.tombstones.removeVersion(newest.generation, newest.size)
	}
	if newest.generation != 0 && newest.generation != written.generation {
		e.superseded.addVersion(written.generation, newest.size)
	}
	if written.isTombstone() {
		e.tombstones.addVersion(written.generation, written.size)
	}
}

// Collect implements Engine. It changes only the floor and the statistics, and a later Flush frees the space.
func (e *DiskEngine) Collect(requestedFloor uint64, versionLimit int) (bool, error) {
	if _, err := e.getView(); err != nil {
		return false, err
	}
	floor, tombstoneFloor := e.raiseFloor(requestedFloor)
	removed := e.superseded.takeVersions(floor, int64(max(versionLimit, 1)))
	e.versionCount.Add(-removed.versionCount)
	e.supersededBytes.Add(-removed.byteCount)
	if e.superseded.hasVersions(floor) {
		return true, nil
	}
	removed = e.tombstones.takeVersions(tombstoneFloor, e.versionCount.Load())
	e.versionCount.Add(-removed.versionCount)
	e.tombstoneBytes.Add(-removed.byteCount)
	e.collectedTombstones.Store(max(e.collectedTombstones.Load(), removed.generation))
	return false, nil
}

// GetStatistics implements Reader. AllocatedBytes is the size of the index.
func (e *DiskEngine) GetStatistics() Statistics {
	statistics := e.getStatistics(e.index.GetAllocatedBytes())
	statistics.LiveBytes = max(statistics.LiveBytes-e.erasure.filteredBytes.Load(), 0)
	statistics.VersionCount = max(statistics.VersionCount-e.erasure.filteredCount.Load(), 0)
	statistics.FileBytes = e.fileBytes.Load()
	flushedBytes := e.dirtyBytes.Load() + e.frozenBytes.Load()
	statistics.ReservedDiskBytes = flushedBytes + min(statistics.FileBytes, int64(e.segmentBytes))
	return statistics
}

// GetDirtyBytes estimates what a Flush that begins now writes, without compaction.
func (e *DiskEngine) GetDirtyBytes() int64 { return e.dirtyBytes.Load() }

// Close implements Engine. It keeps the files, and leaves the cache to evict its blocks. It must not be called during a
// method of a Flush.
func (e *DiskEngine) Close() error {
	view := e.view.Swap(nil)
	if view == nil {
		return nil
	}
	e.index.Clear()
	e.imported.abandon()
	var errs []error
	for _, table := range view.memtables {
		errs = append(errs, table.engine.Close())
	}
	for _, listed := range view.segments {
		e.closeSegment(listed)
	}
	return errors.Join(errs...)
}
