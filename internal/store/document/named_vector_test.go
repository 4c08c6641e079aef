package document

import (
	"crypto/sha256"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/storewire"
)

// buildSchema returns a schema whose default vector and named vector end at endGeneration, unless that is 0.
func buildSchema(endGeneration uint64) *genpinv1.Schema {
	return &genpinv1.Schema{
		Documents: &genpinv1.DocumentSchema{Dimension: testDimension, Metric: testSchema.Metric, EndGeneration: endGeneration},
		Vectors:   []*genpinv1.VectorSchema{{Name: "old", Dimension: 1, Metric: testSchema.Metric, EndGeneration: endGeneration}},
	}
}

// exportValues returns the values of an export of the generations from floor to 3.
func exportValues(t *testing.T, store *Store, floor uint64) (values [][]byte) {
	exporter, err := store.Export(floor, 3)
	require.NoError(t, err)
	defer exporter.Close()
	for isDone := false; !isDone; {
		var chunk []byte
		chunk, isDone, err = exporter.Next(nil, 1)
		require.NoError(t, err)
		require.NoError(t, mvcc.DecodeChunk(chunk, func(version mvcc.Version) error {
			values = append(values, version.Value)
			return nil
		}))
	}
	return values
}

func TestDroppedVectorsLastUntilTheFloorReachesTheirDrop(t *testing.T) {
	store := newTestStore(t, nil, false)
	require.NoError(t, store.SetSchema(buildSchema(0)))
	document := encodeDocument(&genpinv1.StoredDocument{Text: "text", Vector: drawVector(rand.New(rand.NewPCG(1, 1)))})
	digest := sha256.Sum256([]byte("text"))
	stored, err := (&genpinv1.StoredVector{TextSha256: digest[:], Vector: []float32{2}}).MarshalVT()
	require.NoError(t, err)
	for _, ownerID := range []string{"", "ann"} {
		for name, value := range map[string][]byte{"": document, "old": stored} {
			row := storewire.DocumentRow{ID: "a", OwnerID: ownerID, VectorName: name}
			assert.Equal(t, row, storewire.DecodeDocumentRow(row.AppendKey(nil), row.AppendSubkey(nil)))
			_, err := store.Apply(1, mvcc.Mutation{Key: row.AppendKey(nil), Subkey: row.AppendSubkey(nil), Value: value})
			require.NoError(t, err)
		}
	}
	require.NoError(t, store.SetSchema(buildSchema(3)))
	search := func(generation uint64) Result {
		return searchStores(&genpinv1.SearchQuery{Generation: generation, VectorName: "old", Vector: []float32{3}, K: 5}, store)
	}

	collectAll(t, store, 2)
	assert.Equal(t, []*genpinv1.SearchHit{{Id: []byte("a"), Score: 6, WrittenGeneration: 1}}, search(2).Hits)
	assert.ErrorIs(t, search(3).Err, ErrInvalidQuery)
	assert.ElementsMatch(t, [][]byte{document, stored, document, stored}, exportValues(t, store, 2))
	assert.Len(t, store.index.spaces, 2)

	collectAll(t, store, 3)
	require.NoError(t, store.SetSchema(buildSchema(3)))
	assert.ErrorIs(t, search(2).Err, mvcc.ErrBelowFloor)
	assert.ErrorIs(t, search(3).Err, ErrInvalidQuery)
	body := encodeDocument(&genpinv1.StoredDocument{Text: "text"})
	assert.Equal(t, [][]byte{body, body}, exportValues(t, store, 3))
	assert.Len(t, store.index.spaces, 1)
}

func TestHistoryCountsTheNamedRowsThatARewriteSupersedes(t *testing.T) {
	const dimension = 1024
	store := newTestStore(t, nil, false)
	vectors := []*genpinv1.VectorSchema{{Name: "wide", Dimension: dimension, Metric: testSchema.Metric}}
	require.NoError(t, store.SetSchema(&genpinv1.Schema{Vectors: vectors}))
	digest := sha256.Sum256(nil)
	stored, err := (&genpinv1.StoredVector{TextSha256: digest[:], Vector: make([]float32, dimension)}).MarshalVT()
	require.NoError(t, err)
	subkey := storewire.DocumentRow{VectorName: "wide"}.AppendSubkey(nil)
	for index, mutation := range []mvcc.Mutation{{Subkey: subkey, Value: stored}, {}, {}} {
		mutation.Key = []byte("a")
		_, err := store.Apply(uint64(index+1), mutation)
		require.NoError(t, err)
	}
	assert.Greater(t, store.GetStatistics().SupersededBytes, int64(dimension*float32Bytes))
	collectAll(t, store, 3)
	assert.Zero(t, store.GetStatistics().SupersededBytes)
}
