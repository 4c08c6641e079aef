package mvcc

import (
	"errors"
	"maps"
	"slices"

	"github.com/bilmora/genpin/internal/blockio"
)

// WarmCache fills the unused part of the cache with roots, from the newest segment to the oldest, and so first with the keys
// that were written last. It reads sequentially, which is many times cheaper than the misses that it avoids.
//
// It may run beside all other methods. It calls runStep with each piece of work, about a millisecond, and ends at its error.
func (e *DiskEngine) WarmCache(runStep func(step func() error) error) error {
	view, err := e.getView()
	if err != nil {
		return err
	}
	session := DiskSession{purpose: ReadForWarmUp}
	var items []footerItem
	for _, number := range slices.Backward(slices.Sorted(maps.Keys(view.segments))) {
		source := view.segments[number]
		if source.isHistory {
			continue
		}
		// Larger blocks may be left out, but the rest of the room is not worth a pass over all footers.
		if !e.pool.cache.HasRoom(blockio.Alignment) {
			return nil
		}
		err := runStep(func() (err error) {
			session.Reset()
			items, err = session.readFooter(e, source, items)
			return err
		})
		for start := 0; err == nil && start < len(items); start += maxWindowCount {
			err = runStep(func() error { return e.cacheRoots(&session, items[start:min(start+maxWindowCount, len(items))]) })
		}
		// A segment is stale if it has been compacted meanwhile.
		if err != nil && !errors.Is(err, errStale) {
			return err
		}
	}
	return nil
}

// cacheRoots caches those of items that are still roots, as far as there is room. It leaves out large single values.
func (e *DiskEngine) cacheRoots(session *DiskSession, items []footerItem) error {
	session.Reset()
	for index, item := range items {
		e.index.Prefetch(items[min(index+prefetchDistance, len(items)-1)].bucket)
		isRoot := item.kind == rootItem && location(e.index.Get(item.bucket)) == item.location
		if size := item.location.getMaxSize(); isRoot && size <= 2*e.leafBytes && e.pool.cache.HasRoom(size) {
			session.prefetchBlock(e.describeBlock(item.location))
		}
	}
	return session.loadPending()
}
