package compression

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"
)

func TestStepsDecodeAsOneBlock(t *testing.T) {
	const prefix = "prefix"
	incompressible := make([]byte, 3*stepBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(incompressible)
	for _, data := range [][]byte{incompressible, bytes.Repeat([]byte("abc"), stepBytes)} {
		for _, length := range []int{0, 1, stepBytes, stepBytes + 1, len(data)} {
			for _, capacity := range []int{0, len(prefix) + s2.MaxEncodedLen(length)} {
				output, err := AppendBlock(append(make([]byte, 0, capacity), prefix...), data[:length])
				require.NoError(t, err)
				require.Equal(t, prefix, string(output[:len(prefix)]))
				decoded, err := s2.Decode(nil, output[len(prefix):])
				require.NoError(t, err)
				require.True(t, bytes.Equal(data[:length], decoded), "length %d, capacity %d", length, capacity)
			}
		}
	}
}
