package entry

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// buildEntry adds one mutation for each element of shards, with its index as the key.
func buildEntry(t testing.TB, builder *Builder, shards ...int) []byte {
	builder.Reset()
	for i, shard := range shards {
		require.NoError(t, builder.AddMutation(shard, &genpinv1.Mutation{Key: fmt.Append(nil, i), Value: make([]byte, 100*i)}))
	}
	builder.EncodeBody()
	data, err := builder.Finish(&outboxpb.EntryHeader{HistoryId: 7, ByteCount: builder.GetSize(), Stream: &outboxpb.StreamRecord{Name: "orders"}})
	require.NoError(t, err)
	return data
}

func TestEntryGroupsMutationsByShardInOrder(t *testing.T) {
	var builder Builder
	var decoded Entry
	for _, testCase := range []struct {
		shards       []int
		expectedKeys map[int]string
	}{
		{[]int{5, 0, 5, 300, 0}, map[int]string{5: "02", 0: "14", 300: "3"}},
		{nil, map[int]string{}},
		{[]int{0}, map[int]string{0: "0"}},
	} {
		require.NoError(t, decoded.Decode(buildEntry(t, &builder, testCase.shards...)))
		require.Equal(t, "orders", decoded.Header.Stream.Name)
		require.Equal(t, builder.GetSize(), decoded.GetSize())
		keys := map[int]string{}
		for shard, encoded := range decoded.IterateSections() {
			var list genpinv1.MutationList
			require.NoError(t, list.UnmarshalVT(encoded))
			for _, mutation := range list.Mutations {
				keys[shard] += string(mutation.Key)
			}
		}
		require.Equal(t, testCase.expectedKeys, keys)
	}
}

func TestEntryWithoutItsFirstBytesIsRefused(t *testing.T) {
	data := buildEntry(t, &Builder{}, 1, 2)
	for start := 1; start <= len(data); start++ {
		require.Error(t, new(Entry).Decode(data[start:]), "start %d", start)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(buildEntry(f, &Builder{}))
	f.Add(buildEntry(f, &Builder{}, 3, 1, 3))
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded Entry
		if decoded.Decode(data) != nil {
			return
		}
		body := []byte{}
		for _, section := range decoded.IterateSections() {
			body = append(body, section...)
		}
		require.LessOrEqual(t, len(body)+trailerBytes, len(data))
		require.Equal(t, data[:len(body)], body)
	})
}

// With the race detector, growing a slice allocates a second one and copies it in a call that cannot be preempted.
func TestEncodeBodyAllocatesTheBodyOnce(t *testing.T) {
	const valueBytes = 8 << 20
	var builder Builder
	require.NoError(t, builder.AddMutation(0, &genpinv1.Mutation{Value: make([]byte, valueBytes)}))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	builder.EncodeBody()
	runtime.ReadMemStats(&after)
	require.InEpsilon(t, valueBytes, after.TotalAlloc-before.TotalAlloc, 0.5)
}
