package export

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"gocloud.dev/blob/memblob"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/row"
	"github.com/bilmora/genpin/storekit"
)

func measureLiveBytes() int64 {
	// The second collection empties the pools.
	runtime.GC()
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// K1413
func TestMemoryDoesNotGrowWithTheNullsOfAWideGroup(t *testing.T) {
	const rowCount, columnCount = 3000, 4000
	group := &genpinv1.FeatureGroupSchema{Name: "churn"}
	for index := range columnCount {
		group.Columns = append(group.Columns, &genpinv1.Column{Name: fmt.Sprint("flag_", index), Type: genpinv1.ColumnType_COLUMN_TYPE_FLOAT32})
	}
	var chunk []byte
	for index := range rowCount {
		mutation := storekit.Mutation{Key: fmt.Append(nil, index), Subkey: []byte(group.Name), Value: row.AppendFloat32s(nil, []float32{1})}
		chunk = storekit.AppendVersion(chunk, storekit.Version{Mutation: mutation, Generation: 1})
	}
	bytesBefore := measureLiveBytes()
	current := &genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{group}}
	decoder := newRowDecoder(t.Context(), memblob.OpenBucket(nil), genpinv1.Store_STORE_FEATURE, 0, current)
	require.NoError(t, decoder.addChunk(chunk))
	usedBytes := measureLiveBytes() - bytesBefore
	t.Log(usedBytes)
	require.Less(t, usedBytes, int64(2*maxBufferedBytes))
	require.NoError(t, decoder.files.close())
	require.EqualValues(t, rowCount, decoder.files.byDirectory["features/churn"].rowCount)
}
