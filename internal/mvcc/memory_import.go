package mvcc

import (
	"cmp"
	"fmt"
	"slices"
)

// importedGarbage holds the garbage items of an import, which arrive in key
// order, until FinishImport sorts them by generation.
type importedGarbage struct {
	items   []importedItem
	subkeys []byte
}

// importedItem refers to its length-prefixed subkey by offset, so that the Go
// collector need not scan the items.
type importedItem struct {
	generation, hash uint64
	subkeyOffset     int
}

// Import implements Engine.
func (e *memoryEngine) Import(chunk []byte) error {
	if e.closed {
		return ErrClosed
	}
	defer e.updateAllocatedBytes()
	e.entries = e.entries[:0]
	defer e.flushImportedEntries()
	// Each version waits in pending until the index bucket of its key is in the cache.
	pending := make([]Version, 0, prefetchCount)
	err := DecodeChunk(chunk, func(version Version) error {
		e.prefetchHash(e.hashKey(version.Key), prefetchBucket)
		pending = append(pending, version)
		if len(pending) < prefetchCount {
			return nil
		}
		versions := pending
		pending = pending[:0]
		return e.importVersions(versions)
	})
	if err != nil {
		return err
	}
	return e.importVersions(pending)
}

// importVersions adds up to one node of consecutive versions of a key in one edit.
func (e *memoryEngine) importVersions(versions []Version) error {
	for index := range versions {
		version := &versions[index]
		isNewKey, garbageGeneration, err := e.recordImport(version)
		if err != nil {
			return err
		}
		if isNewKey {
			e.keyCount.Add(1)
		}
		if isNewKey || len(e.entries) >= e.editor.maxNodeBytes {
			e.flushImportedEntries()
		}
		if len(e.entries) == 0 {
			e.selectKey(e.hashKey(version.Key), version.Key)
			if isNewKey && e.editor.hasKey() {
				return fmt.Errorf("%w: the versions of a key are not consecutive", ErrCorruptChunk)
			}
			e.editor.seek(version.Subkey, version.Generation)
		}
		e.entries = e.appendVersionEntry(e.entries, version.Generation, &version.Mutation)
		if garbageGeneration != 0 {
			e.imported.items = append(e.imported.items, importedItem{garbageGeneration, e.hashKey(version.Key), len(e.imported.subkeys)})
			e.imported.subkeys = appendField(e.imported.subkeys, version.Subkey)
		}
	}
	return nil
}

func (e *memoryEngine) flushImportedEntries() {
	if len(e.entries) > 0 {
		e.editor.splice(false, e.entries)
		e.entries = e.entries[:0]
	}
}

// FinishImport implements Engine.
func (e *memoryEngine) FinishImport(floor, backfillBegin uint64) error {
	if e.closed {
		return ErrClosed
	}
	slices.SortFunc(e.imported.items, func(a, b importedItem) int { return cmp.Compare(a.generation, b.generation) })
	for _, item := range e.imported.items {
		subkey, _ := consumeField(e.imported.subkeys[item.subkeyOffset:], MaxSubkeyBytes)
		e.garbage.push(garbageItem{item.generation, item.hash, subkey})
	}
	e.imported = importedGarbage{}
	e.updateAllocatedBytes()
	return e.restore(floor, backfillBegin)
}
