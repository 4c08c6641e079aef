package keyword

import (
	"math/rand/v2"

	"github.com/bilmora/genpin/internal/wire"
)

// CountLiveRows returns the number of rows that are not deleted.
func (x *Index) CountLiveRows() (count int) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, s := range x.listSegments() {
		count += s.countKeptRows() - len(s.deletions)
	}
	return count
}

// SampleIDs returns the ids of up to limit live rows, so that each prefix is a uniform sample. They must not be modified.
func (x *Index) SampleIDs(limit int) (ids [][]byte) {
	liveCount := 0
	for _, s := range x.listSegments() {
		s.mutex.RLock()
		table := s.rowTable
		s.mutex.RUnlock()
		for index := range table.rows {
			if table.rows[index].deleted.Load() != notDeleted {
				continue
			}
			liveCount++
			if len(ids) < limit {
				ids = append(ids, nil)
			}
			// The "inside-out" shuffle, which drops what it moves beyond limit.
			if slot := rand.IntN(liveCount); slot < limit {
				if liveCount <= limit {
					ids[liveCount-1] = ids[slot]
				}
				ids[slot], _ = wire.CutSized(table.getRowBytes(index))
			}
		}
	}
	return ids
}
