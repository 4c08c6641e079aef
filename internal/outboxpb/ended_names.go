package outboxpb

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/limits"
)

// EndedNames holds a hash of the store and name of the last limits.RetainedBackfillNames ended backfills, oldest first.
// It is replicated state that is derived from the cuts. Its elements are immutable.
type EndedNames []uint64

func hashBackfillName(store genpinv1.Store, name string) uint64 {
	return xxhash.Sum64(append([]byte{byte(store)}, name...))
}

// AddCut returns the list that includes the names which end at cut. It may use the spare capacity of n.
func (n EndedNames) AddCut(cut *Cut) EndedNames {
	return append(n, cut.EndedNameHashes...).AddBackfills(cut.EndedBackfills)
}

// AddBackfills returns the list that includes the names of ended. It may use the spare capacity of n.
func (n EndedNames) AddBackfills(ended []*genpinv1.BackfillState) EndedNames {
	for _, state := range ended {
		if !n.Contains(state.Store, state.Name) {
			n = append(n, hashBackfillName(state.Store, state.Name))
		}
	}
	return n.dropOldest()
}

func (n EndedNames) dropOldest() EndedNames {
	return n[max(0, len(n)-limits.RetainedBackfillNames):]
}

// Contains reports whether a backfill of store with name has ended.
func (n EndedNames) Contains(store genpinv1.Store, name string) bool {
	return slices.Contains(n, hashBackfillName(store, name))
}

// ListUsedNames returns the names in cut, including those of open backfills, which a restore ends.
func ListUsedNames(cut *Cut) EndedNames {
	names := slices.Clone(cut.EndedNameHashes)
	for _, backfill := range cut.Backfills {
		names = append(names, hashBackfillName(backfill.Store, backfill.Name))
	}
	return names
}

// MergeNames returns a new list with the first occurrence of each name in lists.
func MergeNames(lists ...EndedNames) EndedNames {
	var merged EndedNames
	isMerged := map[uint64]bool{}
	for _, hash := range slices.Concat(lists...) {
		if !isMerged[hash] {
			isMerged[hash] = true
			merged = append(merged, hash)
		}
	}
	return merged.dropOldest()
}
