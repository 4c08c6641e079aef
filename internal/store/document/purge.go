package document

import (
	"context"
	"errors"
	"maps"
	"slices"
)

// PurgeIndexes removes from the search indexes the rows that stores, which share one Index, have collected. Merges would keep
// a few of them for as long as little else changes.
func PurgeIndexes(ctx context.Context, stores []*Store) (err error) {
	if len(stores) == 0 {
		return nil
	}
	for _, s := range stores {
		if k := s.keywords.Load(); k != nil {
			k.PurgeExpiredRows()
		}
	}
	x := stores[0].index
	x.mutex.Lock()
	spaces := slices.Collect(maps.Values(x.spaces))
	for _, space := range spaces {
		space.userCount++
	}
	x.mutex.Unlock()
	for _, space := range spaces {
		err = errors.Join(err, space.searcher.PurgeExpiredRows(ctx))
		x.releaseSpace(space)
	}
	return err
}
