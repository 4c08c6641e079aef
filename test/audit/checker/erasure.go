package checker

import (
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// listOwnerIDs returns the entities whose erasure deletes what put has written. The other elements are empty.
func listOwnerIDs(put *genpinv1.Event) []string {
	return []string{
		put.GetPutFeatures().GetEntityId(), put.GetPutNode().GetId(), put.GetPutKey().GetEntityId(),
		put.GetPutEdge().GetSourceId(), put.GetPutEdge().GetTargetId(),
		put.GetPutOwnDocument().GetOwnerId(), put.GetPutVector().GetOwnerId(),
	}
}

func (m *model) eraseEntity(id string, generation uint64) {
	m.erasedGenerations[id] = generation
	for tableKey, rows := range m.tables {
		for name, row := range rows {
			if slices.Contains(listOwnerIDs(row.event), id) {
				delete(rows, name)
				m.liveGenerations[rowKey{tableKey, name}] = generation
			}
		}
	}
}

// isErasedAfter reports whether an owner of what put writes was erased after generation.
func (m *model) isErasedAfter(put *genpinv1.Event, generation uint64) bool {
	return slices.ContainsFunc(listOwnerIDs(put), func(id string) bool { return m.erasedGenerations[id] > generation })
}
