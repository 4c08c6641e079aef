package shard

import (
	"context"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/erasure"
	"github.com/bilmora/genpin/storekit"
)

// GetWatchlist returns the watchlist of the shard's present data.
func (s *Shard) GetWatchlist() *erasure.Watchlist { return s.erasure.watchlist.Load() }

// ExpandErasures is erasure.Expand for the batch that the shard commits next. It belongs to the writer.
func (s *Shard) ExpandErasures(ctx context.Context, batch *genpinv1.CommitBatch) error {
	return erasure.Expand(ctx, s.Identity.Store, timeoutBackend{s.Backend, s}, s.GetWatchlist(), s.GetView().Control, batch)
}

// timeoutBackend is the backend of shard, with reads that fail after storageTimeout without progress.
type timeoutBackend struct {
	storekit.Backend
	shard *Shard
}

func (b timeoutBackend) OpenSnapshot(ctx context.Context) (storekit.Snapshot, error) {
	return b.shard.openSnapshotWithin(ctx)
}

func (b timeoutBackend) Lookup(ctx context.Context, lookups []storekit.Lookup, results *storekit.Results) error {
	ctx, cancel := context.WithTimeout(ctx, storageTimeout)
	defer cancel()
	return b.Backend.Lookup(ctx, lookups, results)
}

// PrepareErasure starts to find the rows of the watched keys through sequence in a graph shard, and reports whether that is
// still in progress. It does not block. A host scans one shard at a time, for all keys that are waiting.
func (s *Shard) PrepareErasure(sequence uint64) (isScanning bool) {
	// The view is at least as new as the watchlist, and the result of a scan for a replaced watchlist is never used.
	watchlist := s.GetWatchlist()
	lifetime := s.GetView().Lifetime
	if lifetime == nil {
		return false
	}
	isNew, isScanning := watchlist.RequestScan(sequence)
	if !isNew {
		return isScanning
	}
	go func() {
		s.environment.erasureScanMutex.Lock()
		defer s.environment.erasureScanMutex.Unlock()
		err := watchlist.Scan(func(visit func(*storekit.Mutation)) error {
			if err := lifetime.Err(); err != nil {
				return err
			}
			var row storekit.Mutation
			return s.VisitVersions(lifetime, func(version storekit.Version, _ uint64) {
				row = version.Mutation
				visit(&row)
			})
		})
		if err != nil && lifetime.Err() == nil {
			s.logger.Warn("cannot prepare an erasure, which will hold up the log for a scan", "error", err)
		}
	}()
	return true
}
