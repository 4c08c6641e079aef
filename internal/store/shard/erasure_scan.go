package shard

import (
	"time"

	"github.com/bilmora/genpin/internal/erasure"
	"github.com/bilmora/genpin/storekit"
)

// GetWatchlist returns the watchlist of the shard's present data.
func (s *Shard) GetWatchlist() *erasure.Watchlist { return s.erasure.watchlist.Load() }

// PrepareErasure starts to find the rows of keys in a graph shard, and reports whether that is still in progress. It does
// not block. A host scans one shard at a time, for all keys that are waiting.
func (s *Shard) PrepareErasure(keys []string) (isScanning bool) {
	// The view is at least as new as the watchlist, and the result of a scan for a replaced watchlist is never used.
	watchlist := s.GetWatchlist()
	lifetime := s.GetView().Lifetime
	if lifetime == nil {
		return false
	}
	isNew, isScanning := watchlist.AddKeys(keys, time.Now())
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
