package mvcc

import (
	"bytes"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// encodeGraphValue returns a Node, or the Struct of an edge if nodeType is empty.
func encodeGraphValue(t testing.TB, nodeType string, fields map[string]any) []byte {
	properties, err := structpb.NewStruct(fields)
	require.NoError(t, err)
	var message proto.Message = properties
	if nodeType != "" {
		message = &genpinv1.Node{Type: nodeType, Properties: properties}
	}
	encoded, err := proto.Marshal(message)
	require.NoError(t, err)
	return encoded
}

// requireRoundTrip returns the length of the stored form.
func requireRoundTrip(t testing.TB, d *dictionary, value []byte) int {
	stored := d.encodeValue(value)
	require.Equal(t, len(value), d.getValueLength(stored))
	require.True(t, bytes.Equal(value, d.appendValue([]byte("x"), stored)[1:]))
	return len(stored)
}

func TestGraphValuesAreCompact(t *testing.T) {
	d := newDictionary()
	customer := encodeGraphValue(t, "customer", map[string]any{"revision": 1 << 47, "segment": "consumer"})
	require.Len(t, customer, 58)
	require.Equal(t, 20, requireRoundTrip(t, d, customer))
	values := []any{0, 1<<53 - 1, 1 << 53, -1, math.Copysign(0, -1), 0.5, 1e300, "", true, nil, []any{1, "a"}, map[string]any{"a": 1}}
	// The lengths pass those at which the length of each enclosing field needs another byte.
	for length := range 200 {
		values = append(values, strings.Repeat("x", length))
	}
	for _, nodeType := range []string{"", "device"} {
		for _, property := range values {
			for _, name := range []string{"property", strings.Repeat("n", maxDictionaryNameBytes)} {
				value := encodeGraphValue(t, nodeType, map[string]any{name: property})
				require.Less(t, requireRoundTrip(t, d, value), len(value)-len(name), "%v", property)
			}
		}
	}
	withoutProperties, err := proto.Marshal(&genpinv1.Node{Type: "device"})
	require.NoError(t, err)
	require.Equal(t, 2, requireRoundTrip(t, d, withoutProperties))
	require.Equal(t, 2, requireRoundTrip(t, d, encodeGraphValue(t, "device", nil)))
}

func TestFullDictionaryStillStoresValues(t *testing.T) {
	d := newDictionary()
	for index := range maxDictionaryNames {
		requireRoundTrip(t, d, encodeGraphValue(t, fmt.Sprint("type", index), map[string]any{fmt.Sprint("name", index): index}))
	}
	require.Len(t, d.indexes, maxDictionaryNames-1)
	value := encodeGraphValue(t, "type0", map[string]any{"name0": 1, "new name": 2})
	require.Less(t, requireRoundTrip(t, d, value), len(value)/2)
}

func FuzzDictionaryReturnsEveryValueUnchanged(f *testing.F) {
	node := encodeGraphValue(f, "device", map[string]any{"a": 1, "b": "text", "c": []any{0.5}})
	for _, seed := range [][]byte{nil, {0}, node, node[:len(node)-1], node[8:], encodeGraphValue(f, "", map[string]any{"a": strings.Repeat("x", maxCompactBytes)})} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, value []byte) { requireRoundTrip(t, newDictionary(), value) })
}

func BenchmarkDictionary(b *testing.B) {
	d := newDictionary()
	value := encodeGraphValue(b, "customer", map[string]any{"revision": 1 << 47, "segment": "consumer"})
	stored := bytes.Clone(d.encodeValue(value))
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			d.encodeValue(value)
		}
	})
	b.Run("expand", func(b *testing.B) {
		var expanded []byte
		for b.Loop() {
			expanded = d.appendValue(expanded[:0], stored)
		}
	})
}
