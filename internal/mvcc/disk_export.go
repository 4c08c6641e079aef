package mvcc

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
)

// ErrChangesForgotten reports that an engine cannot tell which keys have changed since a generation.
var ErrChangesForgotten = errors.New("mvcc: the engine no longer knows the deleted keys")

const (
	// listingStep is about half a millisecond of listRoots, which exports one bucket for each listingDeliveryInterval.
	listingStep             = 8192
	listingDeliveryInterval = 8 * listingStep
	// maxHistoryWindowCount bounds the history blocks that are read ahead for one window of roots.
	maxHistoryWindowCount = 4 * maxWindowCount
)

// diskExporter lists the roots, and then reads the segments sequentially. See disk_export_extent.go. It holds no segment,
// so it delays no compaction. It needs 12 bytes of memory for each bucket.
type diskExporter struct {
	exportRange
	engine *DiskEngine
	// afterGeneration is 0, or the argument of ExportChanges.
	afterGeneration uint64
	// Buckets that have a bit of excludedFlags are left out.
	excludedFlags       uint64
	collectedTombstones uint64
	session             DiskSession

	// resume runs visitBuckets until chunk has reached targetLength, and then yield returns to it.
	resume func() (struct{}, bool)
	stop   func()
	yield  func(struct{}) bool
	err    error

	chunk                     []byte
	startLength, targetLength int
	// key is that of the chunk's last version.
	key []byte
	// pending are the memtables' versions of the current bucket that are not in a chunk yet.
	pending []nodeEntry
	// nextKey and nextSubkey are where the current bucket's tree continues.
	nextKey, nextSubkey []byte
	// deferredBuckets are those of the visited extents that visitGroup must visit. node and entry are the root
	// that visitExtent has reached, and its current entry.
	deferredBuckets []uint64
	node            []byte
	entry           nodeEntry
}

// Export implements Reader.
func (e *DiskEngine) Export(floor, generation uint64) (Exporter, error) {
	return e.startExport(floor, generation, 0, 0)
}

// ExportSharedKeys is Export without the keys for which storewire.IsOwnerKey holds. It is for a restart, and so does
// not spare the disk.
func (e *DiskEngine) ExportSharedKeys(floor, generation uint64) (Exporter, error) {
	return e.startExport(floor, generation, 0, ownerFlag)
}

// RememberChanges makes ExportChanges possible for generation and later ones, unless the engine has already forgotten them.
// Until the next call, a deleted key keeps a tombstone and its entry in the index. The manifest records generation.
// An argument of 0 ends that.
func (e *DiskEngine) RememberChanges(generation uint64) {
	e.rememberedGeneration.Store(cmp.Or(generation, maxGeneration))
}

// ExportChanges is Export of the keys that have changed after afterGeneration, and perhaps of others. It has at least
// one version of each, which for a deleted key is a tombstone. It reads only the segments that have such a key.
// It and its Exporter return ErrChangesForgotten unless the engine has kept those tombstones: see RememberChanges.
func (e *DiskEngine) ExportChanges(floor, generation, afterGeneration uint64) (Exporter, error) {
	if err := e.checkRemembered(afterGeneration); err != nil {
		return nil, err
	}
	return e.startExport(floor, generation, afterGeneration, 0)
}

func (e *DiskEngine) checkRemembered(afterGeneration uint64) error {
	if forgotten := e.forgottenGeneration.Load(); afterGeneration != 0 && afterGeneration < forgotten {
		return fmt.Errorf("%w: of the generations (%d, %d]", ErrChangesForgotten, afterGeneration, forgotten)
	}
	return nil
}

func (e *DiskEngine) startExport(floor, generation, afterGeneration, excludedFlags uint64) (Exporter, error) {
	generations, err := e.beginExport(floor, generation)
	if err != nil {
		return nil, err
	}
	x := &diskExporter{exportRange: generations, engine: e, afterGeneration: afterGeneration, excludedFlags: excludedFlags}
	x.session.purpose = ReadForTransfer
	if excludedFlags != 0 {
		x.session.purpose = ReadForRestart
	}
	if afterGeneration == 0 {
		x.collectedTombstones = e.collectedTombstones.Load()
	}
	return x, nil
}

// Next implements Exporter.
func (x *diskExporter) Next(buffer []byte, targetBytes int) ([]byte, bool, error) {
	_, err := x.engine.getView()
	if err = cmp.Or(x.checkOpen(), x.err, err); err != nil {
		return buffer, false, err
	}
	if x.resume == nil {
		x.resume, x.stop = iter.Pull(func(yield func(struct{}) bool) {
			x.yield = yield
			x.err = cmp.Or(x.visitBuckets(), x.engine.checkRemembered(x.afterGeneration))
		})
	}
	x.chunk = buffer
	x.startLength = len(buffer)
	x.targetLength = len(buffer) + max(targetBytes, 1)
	_, hasMore := x.resume()
	if _, err := x.engine.getView(); x.err != nil || err != nil {
		return buffer, false, cmp.Or(x.err, err)
	}
	return x.chunk, !hasMore, nil
}

// Close implements Exporter.
func (x *diskExporter) Close() {
	if x.stop != nil {
		x.stop()
	}
	x.exportRange.Close()
}

// endChunk returns from Next, and then waits for the next call.
func (x *diskExporter) endChunk() error {
	if !x.yield(struct{}{}) {
		return ErrClosed
	}
	return nil
}

func (x *diskExporter) visitBuckets() error {
	// The memtables come first: one that is flushed meanwhile is then in the index.
	changes, err := x.readMemtables()
	if err != nil {
		return err
	}
	extents, err := x.listRoots(changes)
	if err != nil {
		return err
	}
	if err := x.visitGroup(slices.Sorted(maps.Keys(changes)), changes); err != nil {
		return err
	}
	for _, id := range slices.Sorted(maps.Keys(extents)) {
		if err := x.visitExtent(extents[id]); err != nil {
			return err
		}
		delete(extents, id)
		if len(x.deferredBuckets) >= maxWindowCount || len(extents) == 0 {
			if err := x.visitGroup(x.deferredBuckets, nil); err != nil {
				return err
			}
			x.deferredBuckets = x.deferredBuckets[:0]
		}
	}
	return nil
}

// readMemtables returns the versions of each bucket that are in a memtable.
func (x *diskExporter) readMemtables() (map[uint64][]nodeEntry, error) {
	var versions []nodeEntry
	err := x.engine.runRead(x.floor, func(view *diskView) (err error) {
		versions = nil
		for _, table := range view.memtables {
			if versions, err = table.appendVersions(versions, x.floor, x.generation, func() {}); err != nil {
				return err
			}
		}
		return nil
	})
	changes := map[uint64][]nodeEntry{}
	for _, group := range x.engine.groupVersions(versions) {
		if group.bucket&x.excludedFlags == 0 {
			changes[group.bucket] = group.versions
		}
	}
	return changes, err
}

// listRoots returns the roots to visit, by getExtentID. It leaves out the buckets of changes.
//
// That takes seconds for a large shard, and a peer abandons a transfer that delivers nothing. So some buckets are exported
// at once instead, each as a chunk of its own.
func (x *diskExporter) listRoots(changes map[uint64][]nodeEntry) (extents map[uint64]*rootExtent, err error) {
	stepCount := 0
	extents = map[uint64]*rootExtent{}
	x.engine.index.VisitAll(func(bucket, value uint64) {
		if err != nil {
			return
		}
		root := location(value)
		extent := extents[root.getExtentID()]
		if extent == nil {
			source := x.engine.describeBlock(root).segment
			extent = &rootExtent{segment: source, isUnchanged: source != nil && source.generation <= x.afterGeneration}
			extents[root.getExtentID()] = extent
		}
		stepCount++
		switch {
		case extent.isUnchanged || bucket&x.excludedFlags != 0 || changes[bucket] != nil:
		case stepCount%listingDeliveryInterval == listingStep:
			err = x.visitBucket(bucket, nil)
		default:
			extent.addRoot(bucket, root)
		}
		if err == nil && stepCount%listingStep == 0 {
			err = x.endChunk()
		}
	})
	return extents, err
}

// visitGroup visits buckets in the order of their present roots, which it reads in windows.
func (x *diskExporter) visitGroup(buckets []uint64, changes map[uint64][]nodeEntry) error {
	e := x.engine
	roots := make([]footerItem, len(buckets))
	for index, bucket := range buckets {
		e.index.Prefetch(buckets[min(index+prefetchDistance, len(buckets)-1)])
		roots[index] = footerItem{bucket: bucket, location: location(e.index.Get(bucket))}
	}
	slices.SortFunc(roots, func(a, b footerItem) int { return cmp.Compare(a.location, b.location) })
	for len(roots) > 0 {
		x.session.Reset()
		count := 0
		for ; count < min(len(roots), maxWindowCount) && x.session.hasRoom(); count++ {
			x.session.prefetchBlock(e.describeBlock(roots[count].location))
		}
		x.loadHistory(roots[:count])
		lengthBefore := len(x.chunk)
		for _, root := range roots[:count] {
			if err := x.visitBucket(root.bucket, changes[root.bucket]); err != nil {
				return err
			}
		}
		roots = roots[count:]
		if err := x.endSparseChunk(lengthBefore, count); err != nil {
			return err
		}
	}
	return nil
}

// endSparseChunk ends the chunk if visitedCount buckets have added little to its lengthBefore. The caller paces and times the
// export by its chunks, also where few keys have changed.
func (x *diskExporter) endSparseChunk(lengthBefore, visitedCount int) error {
	if addedBytes := len(x.chunk) - lengthBefore; addedBytes >= 0 && addedBytes < visitedCount {
		return x.endChunk()
	}
	return nil
}

// loadHistory reads the history blocks of those roots that are leaves, each level of pointers at once. addSubkey would wait
// for them one at a time. It ignores errors, because addSubkey gets them again for the blocks that it needs.
func (x *diskExporter) loadHistory(roots []footerItem) {
	e, s := x.engine, &x.session
	var queue []blockRead
	prefetchPointers := func(pointers []byte) {
		for len(pointers) > 0 && len(queue) < maxHistoryWindowCount {
			var pointer historyPointer
			if pointer, pointers = splitPointer(pointers); pointer.oldestGeneration <= x.generation {
				queue = append(queue, e.describeBlock(pointer.location))
				s.prefetchBlock(queue[len(queue)-1])
			}
		}
	}
	for _, root := range roots {
		level, err := s.loadLevel(e, root.location, 0)
		if errors.Is(err, errStale) {
			continue
		} else if err != nil {
			return
		}
		for rest := level.node[1:]; len(rest) > 0; {
			rest = level.entry.decodeNext(rest)
			prefetchPointers(trimPointers(level.entry.history, level.entry.generation, x.floor))
		}
	}
	for index := 0; index < len(queue); index++ {
		var err error
		if s.history, err = s.appendBlock(s.history[:0], queue[index]); err == nil {
			pointers, _ := splitField(s.history)
			prefetchPointers(pointers)
		} else if !errors.Is(err, errStale) {
			return
		}
	}
}

func (x *diskExporter) visitBucket(bucket uint64, pending []nodeEntry) error {
	x.pending = pending
	x.nextKey = x.nextKey[:0]
	x.nextSubkey = x.nextSubkey[:0]
	isSelected := x.afterGeneration == 0 || findNewestGeneration(pending) > x.afterGeneration
	err := x.engine.runRead(x.floor, func(*diskView) (err error) {
		if !isSelected {
			if isSelected, err = x.hasChanged(bucket); !isSelected {
				return err
			}
		}
		x.session.span = subkeySpan{isUnbounded: true}
		if len(x.nextSubkey) > 0 {
			x.session.span.key = bytes.Clone(x.nextKey)
			x.session.span.start = bytes.Clone(x.nextSubkey)
		}
		return x.session.visitBucket(x.engine, bucket, x.addTreeEntry)
	})
	for isSelected && err == nil && len(x.pending) > 0 {
		err = x.addSubkey(x.pending[0].key, x.pending[0].subkey, nil)
	}
	return err
}

// hasChanged reports whether the bucket's tree has a generation above afterGeneration.
func (x *diskExporter) hasChanged(bucket uint64) (bool, error) {
	root := location(x.engine.index.Get(bucket))
	if root == 0 {
		return false, nil
	}
	level, err := x.session.loadLevel(x.engine, root, 0)
	if err != nil {
		return false, err
	}
	for rest := level.node[1:]; len(rest) > 0; {
		if rest = level.entry.decodeNext(rest); level.entry.generation > x.afterGeneration {
			return true, nil
		}
	}
	return false, nil
}

// addTreeEntry adds the subkeys through that of newest.
func (x *diskExporter) addTreeEntry(newest *nodeEntry) error {
	for len(x.pending) > 0 && x.pending[0].compare(newest.key, newest.subkey) < 0 {
		if err := x.addSubkey(x.pending[0].key, x.pending[0].subkey, nil); err != nil {
			return err
		}
	}
	x.nextKey = append(x.nextKey[:0], newest.key...)
	x.nextSubkey = append(append(x.nextSubkey[:0], newest.subkey...), 0)
	return x.addSubkey(newest.key, newest.subkey, newest)
}

// addSubkey adds the versions of a subkey that are pending, and then the older ones of newest, which may be nil.
func (x *diskExporter) addSubkey(key, subkey []byte, newest *nodeEntry) error {
	count := countVersions(x.pending, key, subkey)
	pending := x.pending[:count]
	x.pending = x.pending[count:]
	for generation := x.generation; ; {
		var version *nodeEntry
		if len(pending) > 0 {
			version = &pending[0]
			pending = pending[1:]
		} else if newest != nil {
			var err error
			// The export holds the floor, so no history that it needs can be stale.
			if version, err = x.session.findVisibleVersion(x.engine, newest, generation); errors.Is(err, errStale) {
				_, closeErr := x.engine.getView()
				return cmp.Or(closeErr, x.engine.recordDamage(0, "a block refers to history that the manifest lacks"))
			} else if err != nil {
				return err
			}
		}
		if version == nil || (version.isTombstone() && version.generation <= x.collectedTombstones) {
			return nil
		}
		if err := x.addVersion(key, subkey, version); err != nil || version.generation <= x.floor {
			return err
		}
		generation = version.generation - 1
	}
}

func (x *diskExporter) addVersion(key, subkey []byte, version *nodeEntry) error {
	if len(x.chunk) >= x.targetLength {
		if err := x.endChunk(); err != nil {
			return err
		}
	}
	flags := version.flags
	if len(x.chunk) > x.startLength && bytes.Equal(key, x.key) {
		flags |= flagSameKey
	}
	x.key = append(x.key[:0], key...)
	x.chunk = appendChunkVersion(x.chunk, key, subkey, version.value, version.generation, flags)
	return nil
}
