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

// Import implements Engine. It adds up to one node of consecutive versions of a
// key in one edit.
func (e *memoryEngine) Import(chunk []byte) error {
	if e.closed {
		return ErrClosed
	}
	defer e.updateAllocatedBytes()
	var hash uint64
	e.entries = e.entries[:0]
	err := DecodeChunk(chunk, func(version Version) error {
		isNewKey, garbageGeneration, err := e.recordImport(&version)
		if err != nil {
			return err
		}
		if isNewKey || len(e.entries) >= e.editor.maxNodeBytes {
			e.flushImportedEntries()
		}
		if len(e.entries) == 0 {
			hash = e.hashKey(version.Key)
			e.selectKey(hash, version.Key)
			if isNewKey && e.editor.hasKey() {
				return fmt.Errorf("%w: the versions of a key are not consecutive", ErrCorruptChunk)
			}
			e.editor.seek(version.Subkey, version.Generation)
		}
		e.entries = appendVersionEntry(e.entries, &e.memory, version.Generation, &version.Mutation)
		if garbageGeneration != 0 {
			e.imported.items = append(e.imported.items, importedItem{garbageGeneration, hash, len(e.imported.subkeys)})
			e.imported.subkeys = appendField(e.imported.subkeys, version.Subkey)
		}
		return nil
	})
	e.flushImportedEntries()
	return err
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
		subkey, _ := cutField(e.imported.subkeys[item.subkeyOffset:], MaxSubkeyBytes)
		e.garbage.push(garbageItem{item.generation, item.hash, subkey})
	}
	e.imported = importedGarbage{}
	e.updateAllocatedBytes()
	return e.restore(floor, backfillBegin)
}
