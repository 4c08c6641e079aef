package feed

import (
	"bytes"
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/wire"
	"github.com/bilmora/genpin/storekit"
)

// encodedErasureSubkey is in every list that has an erasure.
var encodedErasureSubkey = wire.AppendBytes(nil, storewire.MutationSubkey, []byte(storewire.ErasureSubkey))

// erasedKey is the key of an erasure in one list of generationSlices.
type erasedKey struct {
	list int
	key  string
}

// erasureCounts has the number of erasures that are still ahead in the lists of one generation.
type erasureCounts map[erasedKey]int

// countErasures returns nil if sections have none.
func countErasures(sections []section) (counts erasureCounts) {
	for _, candidate := range sections {
		if !bytes.Contains(candidate.data, encodedErasureSubkey) {
			continue
		}
		// The caller's own pass reports a malformed list.
		_ = storekit.VisitMutations(&genpinv1.GenerationSlice{LiveMutations: candidate.data}, func(m storekit.Mutation) error {
			if storewire.IsErasure(m.Subkey) {
				if counts == nil {
					counts = erasureCounts{}
				}
				counts[erasedKey{candidate.list, string(m.Key)}]++
			}
			return nil
		})
	}
	return counts
}

// passMutation takes the next mutation of a graph shard's list. For an edge, it reports whether a later one erases an end.
func (c erasureCounts) passMutation(list int, m storekit.Mutation) (isErasedLater bool) {
	if storewire.IsErasure(m.Subkey) {
		c[erasedKey{list, string(m.Key)}]--
		return false
	}
	_, targetID, _ := bytes.Cut(m.Subkey, []byte{0})
	return c[erasedKey{list, string(m.Key)}] > 0 || c[erasedKey{list, string(targetID)}] > 0
}

// DropCachedGenerations removes the generations through generation from memory.
func (f *Feed) DropCachedGenerations(generation uint64) {
	c := f.cache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.loadOrder = slices.DeleteFunc(c.loadOrder, func(cached *generationSlices) bool {
		if cached.cut.Generation > generation {
			return false
		}
		delete(c.generations, cached.cut.Generation)
		c.byteCount -= cached.byteCount
		return true
	})
}
