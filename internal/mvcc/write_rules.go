package mvcc

import (
	"bytes"
	"fmt"
	"sync/atomic"

	"github.com/bilmora/genpin/internal/storewire"
)

// versionInfo describes a stored version. A zero generation means that there is none.
type versionInfo struct {
	generation uint64
	flags      byte
	// size is the total length of key, subkey and value.
	size int
	// isMark is set if the value is the mark of an invalid item. It is needed only of a newest version.
	isMark bool
}

func (v versionInfo) isTombstone() bool { return v.flags&flagDelete != 0 }

func describeMutation(generation uint64, m *Mutation) versionInfo {
	return versionInfo{generation, m.encodeFlags(), len(m.Key) + len(m.Subkey) + len(m.Value), storewire.IsMark(m.Value)}
}

// writeRules holds the semantics of writing, which both engines embed: which
// mutations are stored, which leave garbage, and how they change Statistics.
type writeRules struct {
	retention
	lastGeneration uint64
	// lastImported is the previous version of an import, without its value.
	lastImported Version

	keyCount, versionCount, markCount          atomic.Int64
	liveBytes, supersededBytes, tombstoneBytes atomic.Int64
}

// admitMutation validates the arguments of Apply and drops the value of a delete.
func (w *writeRules) admitMutation(generation uint64, m *Mutation) error {
	if m.Delete {
		m.Value = nil
	}
	switch {
	case generation < max(w.lastGeneration, 1) || generation == maxGeneration:
		return fmt.Errorf("mvcc: generation %d is outside [%d, 2^64-1)", generation, max(w.lastGeneration, 1))
	case len(m.Key) > MaxKeyBytes:
		return fmt.Errorf("mvcc: key length %d exceeds %d", len(m.Key), MaxKeyBytes)
	case len(m.Subkey) > MaxSubkeyBytes:
		return fmt.Errorf("mvcc: subkey length %d exceeds %d", len(m.Subkey), MaxSubkeyBytes)
	case len(m.Value) > MaxValueBytes:
		return fmt.Errorf("mvcc: value length %d exceeds %d", len(m.Value), MaxValueBytes)
	case m.Backfill && w.getOpenBackfill() == nil:
		return fmt.Errorf("mvcc: backfill mutation at generation %d, but no backfill is open", generation)
	}
	w.lastGeneration = generation
	return nil
}

// isSkipped reports that m is a backfill mutation that lost to a live write.
func (w *writeRules) isSkipped(m *Mutation, newest versionInfo) bool {
	return m.Backfill && newest.flags&flagBackfill == 0 && newest.generation > w.getOpenBackfill().begin
}

// isRedundant reports that m deletes what is absent and no backfill needs to know.
func (w *writeRules) isRedundant(m *Mutation, newest versionInfo) bool {
	return m.Delete && (newest.generation == 0 || newest.isTombstone()) && w.getOpenBackfill() == nil
}

// recordWrite counts written, which follows newest or, in the same generation,
// replaces it. It reports whether collection must visit written.
func (w *writeRules) recordWrite(written, newest versionInfo) (leavesGarbage bool) {
	w.countNewest(written, 1)
	if newest.generation != 0 {
		w.countNewest(newest, -1)
	}
	if newest.generation == written.generation {
		return written.isTombstone()
	}
	w.versionCount.Add(1)
	if newest.generation == 0 {
		return written.isTombstone()
	}
	w.supersededBytes.Add(int64(newest.size))
	return true
}

// countNewest adds a newest version to the statistics if sign is 1, and removes it if sign is -1.
func (w *writeRules) countNewest(newest versionInfo, sign int64) {
	if newest.isTombstone() {
		w.tombstoneBytes.Add(sign * int64(newest.size))
		return
	}
	w.liveBytes.Add(sign * int64(newest.size))
	if newest.isMark {
		w.markCount.Add(sign)
	}
}

// recordRemoval counts a collected version: a superseded one, or else a tombstone.
func (w *writeRules) recordRemoval(size int, superseded bool) {
	w.versionCount.Add(-1)
	if superseded {
		w.supersededBytes.Add(-int64(size))
	} else {
		w.tombstoneBytes.Add(-int64(size))
	}
}

// recordImport checks the order of an imported version and counts it.
// garbageGeneration is that of the version which collection must visit because
// of this one, or 0.
func (w *writeRules) recordImport(version *Version) (isNewKey bool, garbageGeneration uint64, err error) {
	last := &w.lastImported
	isNewKey = last.Generation == 0 || !bytes.Equal(version.Key, last.Key)
	if version.Generation == maxGeneration ||
		!isNewKey && comparePositions(version.Subkey, version.Generation, last.Subkey, last.Generation) <= 0 {
		return false, 0, fmt.Errorf("%w: version of generation %d is out of order", ErrCorruptChunk, version.Generation)
	}
	info := describeMutation(version.Generation, &version.Mutation)
	w.versionCount.Add(1)
	if isNewKey {
		last.Key = append(last.Key[:0], version.Key...)
	}
	if !isNewKey && bytes.Equal(version.Subkey, last.Subkey) {
		w.supersededBytes.Add(int64(info.size))
		garbageGeneration = last.Generation
	} else {
		w.countNewest(info, 1)
		last.Subkey = append(last.Subkey[:0], version.Subkey...)
		if version.Delete {
			garbageGeneration = version.Generation
		}
	}
	last.Generation = version.Generation
	w.lastGeneration = max(w.lastGeneration, version.Generation)
	return isNewKey, garbageGeneration, nil
}

func (w *writeRules) getStatistics(allocatedBytes int64) Statistics {
	return Statistics{
		KeyCount:        w.keyCount.Load(),
		VersionCount:    w.versionCount.Load(),
		LiveBytes:       w.liveBytes.Load(),
		SupersededBytes: w.supersededBytes.Load(),
		TombstoneBytes:  w.tombstoneBytes.Load(),
		MarkCount:       w.markCount.Load(),
		AllocatedBytes:  allocatedBytes,
	}
}
