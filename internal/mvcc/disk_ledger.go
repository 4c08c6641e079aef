package mvcc

import (
	"cmp"
	"slices"
)

// maxLedgerEntries bounds the memory of a garbageLedger. It is about four minutes of generations.
const maxLedgerEntries = 1 << 14

// garbageLedger counts versions by the generation at which they can be collected.
type garbageLedger struct {
	// entries is ascending by generation.
	entries []ledgerEntry
}

// ledgerEntry counts the versions of the generations after the previous entry's, through its own.
type ledgerEntry struct {
	generation              uint64
	versionCount, byteCount int64
}

func (e *ledgerEntry) add(other ledgerEntry) {
	e.generation = max(e.generation, other.generation)
	e.versionCount += other.versionCount
	e.byteCount += other.byteCount
}

// addVersion counts a version of size bytes. generation must not be below that of an earlier call.
func (l *garbageLedger) addVersion(generation uint64, size int) {
	l.addEntry(ledgerEntry{generation, 1, int64(size)})
}

func (l *garbageLedger) addEntry(added ledgerEntry) {
	if last := len(l.entries) - 1; last >= 0 && l.entries[last].generation == added.generation {
		l.entries[last].add(added)
		return
	}
	if len(l.entries) == maxLedgerEntries {
		l.mergeEntries()
	}
	l.entries = append(l.entries, added)
}

// mergeEntries merges small neighbors until about half of the entries remain at most. That delays the collection of
// some versions.
func (l *garbageLedger) mergeEntries() {
	var totalCount int64
	for _, entry := range l.entries {
		totalCount += entry.versionCount
	}
	maxCount := 4 * totalCount / maxLedgerEntries
	merged := l.entries[:1]
	for _, entry := range l.entries[1:] {
		if last := &merged[len(merged)-1]; last.versionCount+entry.versionCount <= maxCount {
			last.add(entry)
		} else {
			merged = append(merged, entry)
		}
	}
	l.entries = merged
}

// removeVersion undoes an addVersion whose version has not been taken.
func (l *garbageLedger) removeVersion(generation uint64, size int) {
	index, _ := slices.BinarySearchFunc(l.entries, generation, func(entry ledgerEntry, generation uint64) int {
		return cmp.Compare(entry.generation, generation)
	})
	l.entries[index].add(ledgerEntry{generation, -1, -int64(size)})
}

// hasVersions reports whether takeVersions has work to do at floor.
func (l *garbageLedger) hasVersions(floor uint64) bool {
	return len(l.entries) > 0 && l.entries[0].generation <= floor
}

// takeVersions removes up to maxCount versions at or below floor, and returns their sum.
func (l *garbageLedger) takeVersions(floor uint64, maxCount int64) (taken ledgerEntry) {
	for l.hasVersions(floor) {
		first := &l.entries[0]
		if count := maxCount - taken.versionCount; count < first.versionCount {
			part := ledgerEntry{0, count, first.byteCount / first.versionCount * count}
			first.add(ledgerEntry{0, -part.versionCount, -part.byteCount})
			taken.add(part)
			break
		}
		taken.add(*first)
		l.entries = l.entries[1:]
	}
	return taken
}
