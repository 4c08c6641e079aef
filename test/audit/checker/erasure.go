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
	for _, key := range m.ownedRows[id] {
		if row, exists := m.tables[key.table][key.name]; exists && slices.Contains(listOwnerIDs(row.event), id) {
			delete(m.tables[key.table], key.name)
			m.liveGenerations[key] = generation
		}
	}
	delete(m.ownedRows, id)
}

// indexOwners adds the row key, which put is about to replace, to ownedRows.
func (m *model) indexOwners(key rowKey, put *genpinv1.Event) {
	previousIDs := listOwnerIDs(m.tables[key.table][key.name].event)
	for _, id := range listOwnerIDs(put) {
		if id != "" && !slices.Contains(previousIDs, id) {
			m.ownedRows[id] = append(m.ownedRows[id], key)
		}
	}
}

// isErasedAfter reports whether an owner of what put writes was erased after generation.
func (m *model) isErasedAfter(put *genpinv1.Event, generation uint64) bool {
	return slices.ContainsFunc(listOwnerIDs(put), func(id string) bool { return m.erasedGenerations[id] > generation })
}
