package vector

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"
)

// newListProperties returns properties with the names prefix0 and so on. Each has elementCount empty strings.
func newListProperties(prefix string, nameCount, elementCount int) *structpb.Struct {
	list := &structpb.ListValue{}
	for range elementCount {
		list.Values = append(list.Values, structpb.NewStringValue(""))
	}
	properties := &structpb.Struct{Fields: map[string]*structpb.Value{}}
	for index := range nameCount {
		properties.Fields[fmt.Sprint(prefix, index)] = structpb.NewListValue(list)
	}
	return properties
}

// Other columns fill the tails of generations 2 and 4, so the columns of the predicates overflow there. Those of generation 2
// are also larger than most, which they displace from the sorted segment.
func TestPredicatesAgreeWithNaiveEvaluatorInOverflowColumns(t *testing.T) {
	checkRandomPredicates(t, func(m *model, generation uint64, values []float32) {
		switch generation {
		case 2:
			m.merge()
			for range 100 {
				m.putWithProperties("filler", values, generation, newListProperties("large", maxOwnColumnCount, 0))
			}
		case 4:
			m.merge()
			m.putWithProperties("other filler", values, generation, newListProperties("small", maxOwnColumnCount, 1))
		}
	})
}

// K1387
func TestDistinctPropertyNamesTakeLittleMemory(t *testing.T) {
	const rowCount, nameCount, maxBytesPerName = 100, 1000, 300
	measureLiveBytes := func() int {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int(statistics.HeapAlloc)
	}
	initialBytes := measureLiveBytes()
	tail := newTailSegment(0, 0)
	successors := make([]uint32, rowCount)
	for row := range uint32(rowCount) {
		encoded, err := proto.Marshal(newListProperties(fmt.Sprint("seen_", row, "_"), nameCount, 1))
		require.NoError(t, err)
		tail.addProperties(row, encoded)
		successors[row] = row + 1
	}
	require.Less(t, measureLiveBytes()-initialBytes, rowCount*nameCount*maxBytesPerName)
	merged := &attributes{rowCapacity: rowCount}
	merged.mergeColumns([]*segment{tail}, [][]uint32{successors})
	require.Less(t, measureLiveBytes()-initialBytes, rowCount*nameCount*maxBytesPerName)
	runtime.KeepAlive(merged)
}
