package storetest

import (
	"strings"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// applyErasure deletes the rows of id, and the edges and unique keys that lead to it.
func (m model) applyErasure(id string, generation uint64) {
	for key, subkeys := range m {
		for subkey := range subkeys {
			isOwned := key == id || strings.HasSuffix(subkey, "\x00"+id)
			if strings.HasPrefix(subkey, "\x00") {
				var entity genpinv1.Node
				isOwned = entity.UnmarshalVT(m.getRow(key, subkey, generation).GetValue()) == nil && entity.Id == id
			}
			if isOwned {
				deletion := &genpinv1.Mutation{Key: []byte(key), Subkey: []byte(subkey), Delete: true}
				subkeys[subkey] = append(subkeys[subkey], modelVersion{Mutation: deletion, generation: generation})
			}
		}
	}
}
