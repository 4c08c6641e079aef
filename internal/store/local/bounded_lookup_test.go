package local

import (
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/wire"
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

func TestPointReadsAboveByteLimitAreDeferredOnce(t *testing.T) {
	engine := mvcc.NewMemoryEngine()
	defer engine.Close()
	// The rows total exactly half of a response.
	const rowCount = limits.MaxResponseBytes / 2 / limits.MaxValueBytes
	var subkeys [][]byte
	for index := range rowCount {
		subkeys = append(subkeys, []byte{byte(index)})
		_, err := engine.Apply(1, mvcc.Mutation{Key: []byte("k"), Subkey: subkeys[index], Value: make([]byte, limits.MaxValueBytes-1)})
		require.NoError(t, err)
	}
	runLookup := func(subkeys [][]byte, byteLimit int) *genpinv1.LookupResult {
		var results storekit.Results
		results.Reset(wire.AppendVarint(nil, storewire.ResponseID, 1))
		lookup := storekit.Lookup{Generation: 1, Key: []byte("k"), Subkeys: subkeys, ByteLimit: byteLimit}
		require.NoError(t, new(readScratch).readRows(engine, &lookup, &results))
		var response genpinv1.StoreReadResponse
		require.NoError(t, response.UnmarshalVTUnsafe(results.Buffer))
		return response.Lookups[0]
	}
	for _, count := range []int{1, rowCount} {
		selected := append(subkeys[:count:count], []byte("absent"))
		requiredBytes := count * limits.MaxValueBytes
		for _, byteLimit := range []int{64 << 10, requiredBytes - 1} {
			result := runLookup(selected, byteLimit)
			require.Zero(t, len(result.Rows))
			require.EqualValues(t, requiredBytes, result.RequiredBytes)
		}
		for _, byteLimit := range []int{0, requiredBytes} {
			result := runLookup(selected, byteLimit)
			require.Equal(t, count, len(result.Rows))
			require.Zero(t, result.RequiredBytes)
		}
	}
}
