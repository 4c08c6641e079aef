package host

import (
	"bytes"
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/storekit"
)

const peakScanRetryDelay = 5 * time.Second

// liveChange is what one generation did to the size of the live data.
type liveChange struct {
	addedBytes, removedBytes uint64
	hasBackfill              bool
}

// peakScan derives historyBudget.peaks from the versions of a snapshot, for a shard that has loaded its history.
type peakScan struct {
	changes map[uint64]liveChange
	// The previous version has key, subkey and generation.
	key, subkey []byte
	generation  uint64
}

// addVersion takes the versions in the order of storekit.Snapshot.
func (s *peakScan) addVersion(version storekit.Version, floor uint64) {
	var byteCount uint64
	if !version.Delete {
		byteCount = uint64(len(version.Key) + len(version.Subkey) + len(version.Value))
	}
	if s.generation > floor && bytes.Equal(s.key, version.Key) && bytes.Equal(s.subkey, version.Subkey) {
		change := s.changes[s.generation]
		change.removedBytes += byteCount
		s.changes[s.generation] = change
	}
	if s.generation = version.Generation; s.generation > floor {
		change := s.changes[s.generation]
		change.addedBytes += byteCount
		change.hasBackfill = change.hasBackfill || version.Backfill
		s.changes[s.generation] = change
		s.key, s.subkey = append(s.key[:0], version.Key...), append(s.subkey[:0], version.Subkey...)
	}
}

// listPeaks returns the live size before each generation in which a backfill lowered it. liveBytes is the size after the last.
func (s *peakScan) listPeaks(liveBytes uint64) (peaks []liveSample) {
	for _, generation := range slices.Backward(slices.Sorted(maps.Keys(s.changes))) {
		change := s.changes[generation]
		liveBytes += change.removedBytes
		liveBytes -= min(liveBytes, change.addedBytes)
		if change.hasBackfill && change.removedBytes > change.addedBytes {
			peaks = append(peaks, liveSample{generation, liveBytes})
		}
	}
	return peaks
}

// recoverPeaks sets m.loadedPeaks after m.needsPeaks has been notified, unless ctx ends first. The scan reads the whole shard, so it
// runs only for a shard that has paused, and not on its follower.
func (m *member) recoverPeaks(ctx context.Context, logger *slog.Logger) {
	for wait.Receive(ctx, m.needsPeaks) == nil {
		liveBytes := m.Backend.GetStatistics().LiveBytes
		scan := peakScan{changes: map[uint64]liveChange{}}
		err := m.VisitVersions(ctx, scan.addVersion)
		if err == nil {
			peaks := scan.listPeaks(liveBytes)
			m.loadedPeaks.Store(&peaks)
			return
		}
		if ctx.Err() == nil {
			logger.Warn("cannot scan the loaded history for the deletes of backfills", "shard", m.Identity.Shard, "error", err)
		}
		_ = wait.Sleep(ctx, peakScanRetryDelay)
	}
}
