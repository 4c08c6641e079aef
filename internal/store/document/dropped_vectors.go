package document

import (
	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/storewire"
)

// droppedVectors describes the vectors that no generation from floor on has.
type droppedVectors struct {
	// vectorEnds is that of a Store.
	vectorEnds map[string]uint64
	floor      uint64
}

// getGeneration returns the generation of the last drop, or 0.
func (d droppedVectors) getGeneration() (generation uint64) {
	for _, endGeneration := range d.vectorEnds {
		if endGeneration <= d.floor {
			generation = max(generation, endGeneration)
		}
	}
	return generation
}

// filterValue returns the whole value of a row without a dropped default vector, or false for the row of a dropped
// named vector.
func (d droppedVectors) filterValue(key, subkey, value []byte) (kept []byte, isKept bool) {
	vectorName := storewire.GetVectorName(subkey)
	endGeneration, hasEnd := d.vectorEnds[string(vectorName)]
	switch {
	case !hasEnd || endGeneration > d.floor || storewire.IsIndexKey(key):
		return value, true
	case len(vectorName) > 0:
		return nil, false
	}
	return removeVector(value), true
}

// filterDroppedVectorsLocked lets a disk engine remove the vectors that were dropped at or below floor from its files.
func (s *Store) filterDroppedVectorsLocked(floor uint64) {
	dropped := droppedVectors{s.vectorEnds, floor}
	if engine, generation := s.GetDiskEngine(), dropped.getGeneration(); engine != nil && generation != 0 {
		engine.SetRowFilter(mvcc.RowFilter{Generation: generation, FilterValue: dropped.filterValue})
	}
}
