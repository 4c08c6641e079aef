package local

import (
	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/storekit"
)

// preloadCount is the number of mutations whose blocks a disk engine reads at once.
const preloadCount = 1024

// preloader reads the blocks of a batch's mutations ahead of them, across generations. So a shard that has fallen behind
// waits for the disk less often for each generation, and catches up also where one read takes longer than a generation.
type preloader struct {
	// keys has the key of each mutation of the batch. Those below appliedCount have been passed to advance, and those
	// below loadedCount to the engine.
	keys                      [][]byte
	appliedCount, loadedCount int
}

// listKeys begins a batch, of which the generations above afterGeneration are applied.
func (p *preloader) listKeys(generationSlices []*genpinv1.GenerationSlice, afterGeneration uint64) {
	for _, slice := range generationSlices {
		if slice.Generation <= afterGeneration {
			continue
		}
		// Applying the slice returns the same error, at the same mutation.
		_ = storekit.VisitMutations(slice, func(mutation storekit.Mutation) error {
			p.keys = append(p.keys, mutation.Key)
			return nil
		})
	}
}

// advance must precede the next count mutations.
func (p *preloader) advance(engine *mvcc.DiskEngine, count int) {
	if p.appliedCount+count > p.loadedCount {
		p.loadedCount = min(p.appliedCount+preloadCount, len(p.keys))
		engine.Preload(p.keys[p.appliedCount:p.loadedCount])
	}
	p.appliedCount += count
}

// clearKeys ends the batch, which the keys must not keep alive.
func (p *preloader) clearKeys() {
	clear(p.keys)
	*p = preloader{keys: p.keys[:0]}
}
