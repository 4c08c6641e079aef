package mvcc

import (
	"bytes"
	"maps"
	"slices"
)

// importGrowthFactor is that of the index during an import.
const importGrowthFactor = 2

// diskImport is the state of an import, which writes segments without a memtable.
type diskImport struct {
	// hasManifest is set by LoadManifest, which takes the place of the chunks.
	hasManifest bool
	// rewriter is nil before the first chunk.
	rewriter *rewriter
	// versions are not written yet. Those from lastKeyIndex on belong to the last key, and have lastKeyBytes. The first
	// copiedCount do not alias the current chunk.
	versions                                []nodeEntry
	lastKeyIndex, lastKeyBytes, copiedCount int
	// changes is a buffer of writeImportedVersions.
	changes []bucketChanges
	// reservedCount is the number of buckets for which the index has room.
	reservedCount int
	// superseded and tombstones become the engine's ledgers.
	superseded, tombstones map[uint64]ledgerEntry
}

func (i *diskImport) abandon() {
	if i.rewriter != nil {
		i.rewriter.abandon()
	}
	*i = diskImport{}
}

// Import implements Engine.
func (e *DiskEngine) Import(chunk []byte) error {
	if _, err := e.getView(); err != nil {
		return err
	}
	if e.imported.rewriter == nil {
		if err := e.removeUnlistedFiles(); err != nil {
			return err
		}
		e.imported = diskImport{
			rewriter:   newRewriter(e, func(write func() error) error { return write() }, func() error { return nil }),
			superseded: map[uint64]ledgerEntry{},
			tombstones: map[uint64]ledgerEntry{},
		}
	}
	i := &e.imported
	if err := DecodeChunk(chunk, e.importVersion); err != nil {
		return err
	}
	// The next chunk may continue the last key.
	if err := e.writeImportedVersions(i.lastKeyIndex); err != nil {
		return err
	}
	for ; i.copiedCount < len(i.versions); i.copiedCount++ {
		version := &i.versions[i.copiedCount]
		version.key, version.subkey, version.value = bytes.Clone(version.key), bytes.Clone(version.subkey), bytes.Clone(version.value)
	}
	return nil
}

func (e *DiskEngine) importVersion(version Version) error {
	i := &e.imported
	isNewKey, garbageGeneration, err := e.recordImport(&version)
	if err != nil {
		return err
	}
	entry := nodeEntry{
		key: version.Key, subkey: version.Subkey, value: version.Value, generation: version.Generation, flags: version.encodeFlags(),
	}
	isSuperseded := garbageGeneration > version.Generation
	if garbageGeneration != 0 {
		ledger := i.tombstones
		if isSuperseded {
			ledger = i.superseded
		}
		sum := ledger[garbageGeneration]
		sum.add(ledgerEntry{garbageGeneration, 1, int64(describeMutation(0, &version.Mutation).size)})
		ledger[garbageGeneration] = sum
	}
	// A rewrite takes its versions for newer than the tree's, so those of one subkey are written together.
	if isNewKey {
		i.lastKeyIndex, i.lastKeyBytes = len(i.versions), 0
	} else if i.lastKeyBytes >= e.segmentBytes && !isSuperseded {
		if err := e.writeImportedVersions(len(i.versions)); err != nil {
			return err
		}
		i.lastKeyBytes = 0
	}
	i.versions = append(i.versions, entry)
	i.lastKeyBytes += entry.getSize()
	return nil
}

// writeImportedVersions writes the first count of versions, which must include all before the last key. It keeps their order, so it
// works on one chunk at a time, which the processor has cached.
func (e *DiskEngine) writeImportedVersions(count int) error {
	i := &e.imported
	i.changes = i.changes[:0]
	for rest := i.versions[:count]; len(rest) > 0; {
		length := 1
		for length < len(rest) && bytes.Equal(rest[length].key, rest[0].key) {
			length++
		}
		i.changes = append(i.changes, bucketChanges{e.hashKey(rest[0].key), rest[:length]})
		rest = rest[length:]
	}
	// By itself the index grows by a quarter, and so moves each entry five times.
	if bucketCount := e.index.Len() + len(i.changes); bucketCount > i.reservedCount {
		i.reservedCount = importGrowthFactor * bucketCount
		e.index.Reserve(i.reservedCount)
	}
	i.rewriter.firstReplacement = e.lastGeneration
	for index, change := range i.changes {
		e.index.Prefetch(i.changes[min(index+prefetchDistance, len(i.changes)-1)].bucket)
		if err := i.rewriter.importBucket(change); err != nil {
			return err
		}
	}
	i.versions = slices.Delete(i.versions, 0, count)
	i.lastKeyIndex, i.copiedCount = 0, max(i.copiedCount-count, 0)
	return nil
}

// importBucket is rewriteBucket for an import, which has no readers. So the index gets the root before its segment is finished,
// and shows whether the bucket has one: that of a colliding key, or of the first part of a large one.
func (r *rewriter) importBucket(changes bucketChanges) error {
	e := r.engine
	root := location(e.index.Get(changes.bucket))
	if root != 0 && e.describeBlock(root).segment == nil {
		if err := r.data.finishSegment(); err != nil {
			return err
		}
	}
	r.session.Reset()
	if err := r.rewriteBucket(changes, root); err != nil {
		return err
	}
	for _, item := range r.roots {
		e.index.Set(item.bucket, uint64(item.location))
	}
	r.roots = r.roots[:0]
	return nil
}

// FinishImport implements Engine. The result of an import is durable only with the manifest of the next Flush.
func (e *DiskEngine) FinishImport(floor, backfillBegin uint64) error {
	if _, err := e.getView(); err != nil {
		return err
	}
	if e.imported.rewriter != nil {
		if err := e.writeImportedVersions(len(e.imported.versions)); err != nil {
			return err
		}
		if err := e.imported.rewriter.publishAll(); err != nil {
			return err
		}
		e.index.ShrinkToFit()
		e.superseded.addEntries(e.imported.superseded)
		e.tombstones.addEntries(e.imported.tombstones)
	}
	if !e.imported.hasManifest {
		// The export has left out the keys that were deleted at or below its floor.
		e.forgottenGeneration.Store(floor)
	}
	e.imported = diskImport{}
	if err := e.removeUnlistedFiles(); err != nil {
		return err
	}
	return e.restore(floor, backfillBegin)
}

// addEntries fills an empty ledger.
func (l *garbageLedger) addEntries(byGeneration map[uint64]ledgerEntry) {
	for _, generation := range slices.Sorted(maps.Keys(byGeneration)) {
		l.addEntry(byGeneration[generation])
	}
}
