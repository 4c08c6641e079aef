package mapping

import (
	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/sourcelag"
)

// GetWriteSet returns the data that the mappings of f can write, or nil if its names exceed limits.MaxWriteSetBytes.
func (f *File) GetWriteSet() *genpinv1.WriteSet {
	writeSet := &genpinv1.WriteSet{}
	for _, table := range f.Tables {
		for _, features := range table.Features {
			writeSet.FeatureGroups = append(writeSet.FeatureGroups, features.Group)
		}
		for _, edge := range table.Edges {
			writeSet.EdgeTypes = append(writeSet.EdgeTypes, edge.Type)
		}
		for _, key := range table.Keys {
			writeSet.UniqueKeys = append(writeSet.UniqueKeys, key.Name)
		}
		writeSet.Nodes = writeSet.Nodes || len(table.Nodes) > 0
		writeSet.Documents = writeSet.Documents || len(table.Documents) > 0 || len(table.Vectors) > 0
	}
	return sourcelag.NormalizeWriteSet(writeSet)
}
