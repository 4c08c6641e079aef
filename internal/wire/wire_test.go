package wire

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

func TestFieldsOfEverySizeDecodeWithGeneratedCode(t *testing.T) {
	for _, size := range []int{0, 120, 127, 128, 16383, 16384, 3 << 20} {
		key := bytes.Repeat([]byte{'k'}, size)
		encoded, start := BeginField(nil, 2)
		encoded = EndField(AppendBytes(encoded, 2, key), start)
		encoded, start = BeginLargeField(encoded, 2)
		encoded = AppendBytes(encoded, 2, key)
		EndLargeField(encoded, start)
		var decoded genpinv1.StoreReadRequest
		require.NoError(t, proto.Unmarshal(encoded, &decoded))
		expected := &genpinv1.StoreReadRequest{Lookups: []*genpinv1.Lookup{{Key: key}, {Key: key}}}
		require.True(t, proto.Equal(expected, &decoded), "size %d", size)
	}
}
