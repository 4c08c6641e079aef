package storetest

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/predicate/predicatetest"
	"github.com/bilmora/genpin/internal/storewire"
)

// The named vector of NewSchema.
const (
	vectorName     = "narrow"
	namedDimension = Dimension - 3
)

// EnableNamedVector makes half of the later random mutations those of a named vector, and adds searches of it to the
// requests. There are few texts, so a vector often matches its document, stops matching and matches again.
func (c *Cluster) EnableNamedVector() { c.usesNamedVector = true }

// EnableOwnDocuments gives half of the later random mutations an owner.
func (c *Cluster) EnableOwnDocuments() { c.usesOwners = true }

func (c *Cluster) newRandomDocumentRow() *genpinv1.Mutation {
	row := storewire.DocumentRow{ID: fmt.Sprint("key", c.random.IntN(8))}
	text := fmt.Sprint("text", c.random.IntN(2))
	mutation := c.NewPut(row.ID, "", text)
	if c.usesOwners && c.random.IntN(2) == 0 {
		// Owners have the ids of shared documents.
		row.OwnerID = fmt.Sprint("key", c.random.IntN(2))
	}
	if c.usesNamedVector && c.random.IntN(2) == 0 {
		row.VectorName = vectorName
		digest := sha256.Sum256([]byte(text))
		var err error
		mutation.Value, err = (&genpinv1.StoredVector{TextSha256: digest[:], Vector: newVector(c.random)[:namedDimension]}).MarshalVT()
		require.NoError(c.t, err)
	}
	switch draw := c.random.IntN(8); {
	case draw == 0:
		mutation = c.NewDelete(row.ID, "")
	case draw == 1 && c.writesMarks:
		mutation = c.NewMark(row.ID, "")
	}
	mutation.Key = row.AppendKey(nil)
	mutation.Subkey = row.AppendSubkey(nil)
	return mutation
}

// listOwnerScans returns scans of the forms that a gateway sends, if key is an owner's.
func listOwnerScans(key []byte, generation uint64) []*genpinv1.Lookup {
	if !storewire.IsOwnerKey(key) {
		return nil
	}
	return []*genpinv1.Lookup{
		{Generation: generation, Key: key, ScanLimit: 1000, ScanPrefix: []byte("d"), ByteLimit: 1 << 20},
		{Generation: generation, Key: key, ScanLimit: 2, ScanPrefix: []byte("d"), ScanAfter: []byte("dkey1")},
		{Generation: generation, Key: key, ScanLimit: 1000, ScanPrefix: []byte("v" + vectorName + "\x00")},
	}
}

func (c *Cluster) listNamedSearches(random *rand.Rand, generation uint64) []*genpinv1.SearchQuery {
	queries := []*genpinv1.SearchQuery{
		{K: 1000},
		{K: 3, IncludeValues: true},
		{K: 3, Filters: []*genpinv1.LabelSet{{Labels: []string{"label0", "label1"}}}},
	}
	if c.usesProperties {
		predicate := predicatetest.Generator{Random: random, Label: testedLabel}.DrawPredicate()
		queries = append(queries, &genpinv1.SearchQuery{K: 20, Predicate: predicate})
	}
	for _, query := range queries {
		query.Generation = generation
		query.VectorName = vectorName
		query.Vector = newVector(random)[:namedDimension]
	}
	return queries
}

// findNamedVector returns the vector that query searches of the shared document id, if it was computed from text.
func (m model) findNamedVector(id, text string, query *genpinv1.SearchQuery) []float32 {
	value := m.getRow(id, "v"+query.VectorName+"\x00", query.Generation).GetValue()
	stored := &genpinv1.StoredVector{}
	digest := sha256.Sum256([]byte(text))
	if storewire.IsMark(value) || stored.UnmarshalVT(value) != nil || !bytes.Equal(stored.TextSha256, digest[:]) {
		return nil
	}
	return stored.Vector
}
