package storetest

import (
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/storewire"
)

// EnableMarks makes a third of the later random puts marks of invalid items.
func (c *Cluster) EnableMarks() { c.writesMarks = true }

// EnableDocumentsWithoutVector makes a third of the later documents lack a vector.
func (c *Cluster) EnableDocumentsWithoutVector() { c.omitsVectors = true }

// EnableDocumentProperties gives the later documents properties, and adds searches with predicates to the requests.
func (c *Cluster) EnableDocumentProperties() { c.usesProperties = true }

// NewMark returns a put of the mark of an invalid item.
func (c *Cluster) NewMark(key, subkey string) *genpinv1.Mutation {
	encoded, err := (&genpinv1.MarkInvalid{Store: c.Store, Item: &genpinv1.Item{Id: key}, Cause: "NaN"}).MarshalVT()
	require.NoError(c.t, err)
	mutation := c.NewDelete(key, subkey)
	mutation.Delete = false
	mutation.Value = append([]byte(storewire.MarkPrefix), encoded...)
	return mutation
}

// CountMarks returns the number of rows whose value is a mark at generation.
func (c *Cluster) CountMarks(generation uint64) (count uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for key, subkeys := range c.model {
		for subkey := range subkeys {
			if storewire.IsMark(c.model.getRow(key, subkey, generation).GetValue()) {
				count++
			}
		}
	}
	return count
}
