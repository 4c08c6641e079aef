package postgres_test

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/postgrestest"
	"github.com/bilmora/genpin/internal/store/postgres"
	"github.com/bilmora/genpin/storekit"
)

// loadLargeRows returns a Backend whose key "k" has rowCount values of the largest size at generation 1, and their subkeys.
func loadLargeRows(t *testing.T, rowCount int) (backend *postgres.Backend, subkeys [][]byte) {
	backend, _ = loadBackend(t, postgrestest.Start(t).URL)
	var mutations []*genpinv1.Mutation
	for index := range rowCount {
		subkeys = append(subkeys, fmt.Appendf(nil, "%02d", index))
		mutations = append(mutations, &genpinv1.Mutation{Key: []byte("k"), Subkey: subkeys[index], Value: make([]byte, limits.MaxValueBytes)})
	}
	commitGeneration(t, backend, 1, mutations...)
	return backend, subkeys
}

func runLookups(t *testing.T, backend *postgres.Backend, lookups ...storekit.Lookup) []*genpinv1.LookupResult {
	var results storekit.Results
	require.NoError(t, backend.Lookup(t.Context(), lookups, &results))
	var response genpinv1.StoreReadResponse
	require.NoError(t, proto.Unmarshal(results.Buffer, &response))
	require.Len(t, response.Lookups, len(lookups))
	return response.Lookups
}

// This test is not parallel, because it measures the allocations of the process.
func TestLookupFetchesNoValuesAboveItsByteLimit(t *testing.T) {
	backend, subkeys := loadLargeRows(t, 1)
	const rowBytes = limits.MaxValueBytes + 2
	for name, lookup := range map[string]storekit.Lookup{
		"point read": {Generation: 1, Key: []byte("k"), Subkeys: subkeys, ByteLimit: 64 << 10},
		"scan":       {Generation: 1, Key: []byte("k"), ScanLimit: 10, ByteLimit: 64 << 10},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		results := runLookups(t, backend, slices.Repeat([]storekit.Lookup{lookup}, 256)...)
		runtime.ReadMemStats(&after)
		require.Less(t, int(after.TotalAlloc-before.TotalAlloc), 16<<20, name)
		for _, result := range results {
			require.Empty(t, result.Rows, name)
			require.EqualValues(t, rowBytes, result.RequiredBytes, name)
		}
	}
}

func TestRequiredBytesSufficeForAllPointReads(t *testing.T) {
	t.Parallel()
	backend, subkeys := loadLargeRows(t, 2)
	lookup := storekit.Lookup{Generation: 1, Key: []byte("k"), Subkeys: subkeys, ByteLimit: 64 << 10}
	lookup.ByteLimit = int(runLookups(t, backend, lookup)[0].RequiredBytes)
	require.Equal(t, len(subkeys)*(limits.MaxValueBytes+2), lookup.ByteLimit)
	result := runLookups(t, backend, lookup)[0]
	require.Zero(t, result.RequiredBytes)
	require.Equal(t, len(subkeys), len(result.Rows))
	for index, row := range result.Rows {
		require.Equal(t, subkeys[index], row.Subkey)
		require.Equal(t, limits.MaxValueBytes, len(row.Value))
	}
}

// The full buffer stands for the first half of a large result, which would be slow to fetch.
func TestByteLimitAboveHalfOfAResponseIsNotLowered(t *testing.T) {
	t.Parallel()
	backend, subkeys := loadLargeRows(t, 2)
	const prefixBytes = limits.MaxResponseBytes / 2
	for _, byteLimit := range []int{prefixBytes, prefixBytes + 1} {
		results := storekit.Results{Buffer: make([]byte, prefixBytes, limits.MaxResponseBytes)}
		lookup := storekit.Lookup{Generation: 1, Key: []byte("k"), Subkeys: subkeys, ByteLimit: byteLimit}
		require.NoError(t, backend.Lookup(t.Context(), []storekit.Lookup{lookup}, &results))
		require.Greater(t, len(results.Buffer), prefixBytes+2*limits.MaxValueBytes, "ByteLimit %d", byteLimit)
	}
}
