package local

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/storekit"
)

// bytesPerKeyCount gives a slice several counters for each mutation.
const bytesPerKeyCount = 4

// supersededMutations are those of a slice that no read can see, because a later one of the same kind, live or backfill,
// writes their row. A document store skips them: a mutation can cost it as much as the stored document, however small it is.
// The zero value has none.
type supersededMutations struct {
	// indexes is ascending. The mutations are numbered in the order of storekit.VisitMutations.
	indexes   []int
	nextIndex int
}

func findSupersededMutations(slice *genpinv1.GenerationSlice) (superseded supersededMutations) {
	type row struct {
		key, subkey string
		isBackfill  bool
	}
	// Most keys are written once, and need no entry in lastIndexes. keyCounts counts up to 2 writes for each hash of a key.
	keyCounts := make([]uint8, 1+(len(slice.LiveMutations)+len(slice.BackfillMutations))/bytesPerKeyCount)
	getKeyCount := func(key []byte) *uint8 { return &keyCounts[xxhash.Sum64(key)%uint64(len(keyCounts))] }
	// Applying the slice returns the same error.
	_ = storekit.VisitMutations(slice, func(mutation storekit.Mutation) error {
		count := getKeyCount(mutation.Key)
		*count = min(*count+1, 2)
		return nil
	})
	lastIndexes := map[row]int{}
	index := 0
	_ = storekit.VisitMutations(slice, func(mutation storekit.Mutation) error {
		// The order of an index key's rows matters.
		if *getKeyCount(mutation.Key) > 1 && !storewire.IsIndexKey(mutation.Key) {
			written := row{string(mutation.Key), string(mutation.Subkey), mutation.Backfill}
			if previous, isRepeated := lastIndexes[written]; isRepeated {
				superseded.indexes = append(superseded.indexes, previous)
			}
			lastIndexes[written] = index
		}
		index++
		return nil
	})
	slices.Sort(superseded.indexes)
	return superseded
}

// checkNext reports whether the slice's next mutation is superseded.
func (s *supersededMutations) checkNext() bool {
	isSuperseded := len(s.indexes) > 0 && s.indexes[0] == s.nextIndex
	if isSuperseded {
		s.indexes = s.indexes[1:]
	}
	s.nextIndex++
	return isSuperseded
}
