package local

import (
	"sync/atomic"

	"github.com/bilmora/genpin/internal/mvcc"
)

// historyWindow counts the versions that were superseded above the floor, which are those that a checkpoint contains.
// mvcc.Statistics.SupersededBytes also counts older ones, for as long as a snapshot delays their collection.
type historyWindow struct {
	// entries belongs to the writer, and is in ascending order of generation.
	entries   []historyEntry
	byteCount atomic.Int64
}

// historyEntry is the size of versions that were superseded at or below generation.
type historyEntry struct {
	generation uint64
	byteCount  int64
}

func (w *historyWindow) addBytes(generation uint64, byteCount int64) {
	if byteCount > 0 {
		w.entries = append(w.entries, historyEntry{generation, byteCount})
		w.byteCount.Add(byteCount)
	}
}

func (w *historyWindow) raiseFloor(floor uint64) {
	for len(w.entries) > 0 && w.entries[0].generation <= floor {
		w.byteCount.Add(-w.entries[0].byteCount)
		w.entries = w.entries[1:]
	}
}

// estimateCheckpointBytes returns the size of the versions in a checkpoint that starts now.
func (w *historyWindow) estimateCheckpointBytes(statistics mvcc.Statistics) int64 {
	return statistics.LiveBytes + statistics.TombstoneBytes + min(statistics.SupersededBytes, w.byteCount.Load())
}
