package mvcc

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// newTestNode joins random bytes and phrases, of lengths around the limits of a token.
func newTestNode(random *rand.Rand) []byte {
	node := []byte{0}
	for range random.IntN(8) {
		for range random.IntN(1 << random.IntN(9)) {
			node = append(node, byte(random.Uint32()))
		}
		node = append(node, bytes.Repeat(fmt.Append(nil, "phrase", random.IntN(5)), random.IntN(20))...)
	}
	return node
}

func TestNodesDecompressWithTheFinalDictionary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var compressor nodeCompressor
	compressedCount := 0
	for range 100 {
		compressor.reset()
		var nodes, payloads [][]byte
		for range random.IntN(100) {
			node := newTestNode(random)
			nodes, payloads = append(nodes, node), append(payloads, bytes.Clone(compressor.compressNode(node)))
		}
		for index, payload := range payloads {
			require.LessOrEqual(t, len(payload), len(nodes[index]))
			if payload[0] == compressedMarker {
				payload = appendDecompressed(nil, payload[1:], compressor.dictionary)
				compressedCount++
			}
			require.Equal(t, nodes[index], payload)
		}
	}
	require.Greater(t, compressedCount, 2000)
}

func TestCompressorGivesUpOnRandomNodes(t *testing.T) {
	var compressor nodeCompressor
	random := rand.NewChaCha8([32]byte{})
	node := make([]byte, 1000)
	for range 4 * trialBytes / len(node) {
		_, _ = random.Read(node[1:])
		require.Equal(t, node, compressor.compressNode(node))
	}
	require.Less(t, compressor.inputBytes, trialBytes+len(node))
}
