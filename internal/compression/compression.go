// Package compression encodes S2 blocks in bounded steps. One long call of the encoder cannot be preempted, and would hold up
// the garbage collector, and with it Raft's heartbeats.
package compression

import (
	"slices"

	"github.com/klauspost/compress/s2"
)

const stepBytes = 1 << 20

// AppendBlock appends data to output as one S2 block.
func AppendBlock(output, data []byte) ([]byte, error) {
	scratchBytes := s2.MaxEncodedLen(min(len(data), stepBytes))
	output = slices.Grow(output, scratchBytes)
	scratch := output[len(output) : len(output)+scratchBytes]
	if len(data) <= stepBytes {
		return output[:len(output)+len(s2.Encode(scratch, data))], nil //nolint:staticcheck // Stored data and peers use S2.
	}
	var blocks [][]byte
	for step := range slices.Chunk(data, stepBytes) {
		blocks = append(blocks, slices.Clone(s2.Encode(scratch, step))) //nolint:staticcheck // Stored data and peers use S2.
	}
	return s2.ConcatBlocks(output, blocks...)
}
