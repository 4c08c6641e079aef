package mapping

import (
	"github.com/cespare/xxhash/v2"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/sourcelag"
)

// GetWriteSet returns the data that the mappings of f can write. The outbox takes one with too many names for all data.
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
	return sourcelag.SortWriteSet(writeSet)
}

// ComputeDigest returns OpenStreamRequest.mapping_digest, which ignores the order of the tables.
func (f *File) ComputeDigest() (digest uint64) {
	for _, table := range f.Tables {
		digest += xxhash.Sum64String(table.String() + "\n" + table.FormatDefinition())
	}
	return digest
}
