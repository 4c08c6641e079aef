package read

import "github.com/bilmora/genpin/internal/gateway/cache"

const (
	// A body that is looked up after its search costs about maxFetchedShareDivisor times as much as one that comes with
	// its hit, and a round trip.
	maxFetchedShareDivisor = 8
	// A missRate describes between half and all of the last missWindowHitCount hits.
	missWindowHitCount = 4096
)

// missRate decides whether searches should return all their bodies, because the caches are cold or the documents too many.
type missRate struct {
	// hitCount hits were received, and the bodies of missCount were needed and in no cache.
	hitCount  int
	missCount int
}

func (m *missRate) areCommon() bool { return m.missCount*maxFetchedShareDivisor > m.hitCount }

// recordMisses takes the merged hits of resultCount results, after the caches have been asked for their bodies.
func (w *Workspace) recordMisses(entries []cache.Entry, resultCount int) {
	m := &w.misses
	m.hitCount += len(entries) * resultCount
	for i := range entries {
		if entries[i].GetBodySize() == 0 {
			m.missCount++
			w.MissedBodyCount++
		}
	}
	if m.hitCount > missWindowHitCount {
		m.hitCount /= 2
		m.missCount /= 2
	}
}
