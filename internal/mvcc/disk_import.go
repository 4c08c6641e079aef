package mvcc

import (
	"bytes"
	"maps"
	"slices"
)

// diskImport is the state of an import, which writes segments without a memtable.
type diskImport struct {
	// hasManifest is set by LoadManifest, which takes the place of the chunks.
	hasManifest bool
	// rewriter is nil before the first chunk.
	rewriter *rewriter
	// versions are not written yet. They have byteCount.
	versions  []nodeEntry
	byteCount int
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
	return DecodeChunk(bytes.Clone(chunk), e.importVersion)
}

func (e *DiskEngine) importVersion(version Version) error {
	i := &e.imported
	_, garbageGeneration, err := e.recordImport(&version)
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
	if i.byteCount >= e.segmentBytes && !isSuperseded {
		if err := e.writeImportedVersions(); err != nil {
			return err
		}
	}
	i.versions = append(i.versions, entry)
	i.byteCount += entry.getSize()
	return nil
}

func (e *DiskEngine) writeImportedVersions() error {
	i := &e.imported
	i.rewriter.firstReplacement = e.lastGeneration
	err := i.rewriter.rewriteAll(e.groupVersions(i.versions))
	clear(i.versions)
	i.versions = i.versions[:0]
	i.byteCount = 0
	return err
}

// FinishImport implements Engine. The result of an import is durable only with the manifest of the next Flush.
func (e *DiskEngine) FinishImport(floor, backfillBegin uint64) error {
	if _, err := e.getView(); err != nil {
		return err
	}
	if e.imported.rewriter != nil {
		if err := e.writeImportedVersions(); err != nil {
			return err
		}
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
