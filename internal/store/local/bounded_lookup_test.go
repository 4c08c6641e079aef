package local

import (
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/store/mvcc"
	"github.com/bilmora/genpin/storekit"
)

func TestBoundedLookupsNeverOverflowTheResponse(t *testing.T) {
	engine := mvcc.NewMemoryEngine()
	defer engine.Close()
	_, err := engine.Apply(1, mvcc.Mutation{Key: []byte("large"), Value: make([]byte, limits.MaxValueBytes)})
	require.NoError(t, err)
	for _, subkey := range []string{"e1", "e2", "e3"} {
		_, err = engine.Apply(2, mvcc.Mutation{Key: []byte("sparse"), Subkey: []byte(subkey)})
		require.NoError(t, err)
	}
	var rows mvcc.Rows
	var results storekit.Results
	large := storekit.Lookup{Generation: 1, Key: []byte("large"), Subkeys: [][]byte{nil}, ByteLimit: limits.MaxValueBytes}
	for range 100 {
		require.NoError(t, readBoundedLookup(engine, &large, &rows, &results))
	}
	sparse := storekit.Lookup{Generation: 1, Key: []byte("sparse"), ScanLimit: 5, ByteLimit: 100, VersionLimit: 2}
	require.NoError(t, readBoundedLookup(engine, &sparse, &rows, &results))

	require.Less(t, len(results.Buffer), limits.MaxResponseBytes)
	var response genpinv1.StoreReadResponse
	require.NoError(t, response.UnmarshalVTUnsafe(results.Buffer))
	require.Len(t, response.Lookups[0].Rows, 1)
	require.Empty(t, response.Lookups[99].Rows)
	require.Nil(t, response.Lookups[99].Error)
	require.EqualValues(t, limits.MaxValueBytes, response.Lookups[99].RequiredBytes)
	require.True(t, response.Lookups[100].HasMore)
	require.Equal(t, "e2", string(response.Lookups[100].ScannedThrough))
}
