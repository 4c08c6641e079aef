package arena

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// Blocks keep their contents, and freeing all of them merges every chunk into
// one free block, so that all but the spare are unmapped.
func TestRandomAllocationsKeepContentsAndCoalesce(t *testing.T) {
	type block struct {
		address  Address
		contents []byte
	}
	random := rand.New(rand.NewPCG(1, 0))
	var a Arena
	defer a.Close()
	var blocks []block
	freeRandomBlock := func() {
		index := random.IntN(len(blocks))
		stored := a.Bytes(blocks[index].address)
		require.True(t, bytes.Equal(blocks[index].contents, stored))
		require.GreaterOrEqual(t, cap(stored), len(stored)+Padding)
		a.Free(blocks[index].address)
		blocks[index] = blocks[len(blocks)-1]
		blocks = blocks[:len(blocks)-1]
	}
	for range 3 {
		for step := range 20_000 {
			if len(blocks) > 0 && random.IntN(5) < 2 {
				freeRandomBlock()
				continue
			}
			length := random.IntN(1 << random.IntN(14))
			if step%2000 == 0 {
				length = random.IntN(3 << 20)
			}
			contents := bytes.Repeat([]byte{byte(step)}, length)
			blocks = append(blocks, block{a.Store(contents), contents})
		}
		for len(blocks) > 0 {
			freeRandomBlock()
		}
		require.EqualValues(t, len(a.chunks[a.spareChunk]), a.MappedBytes())
	}
}

func TestFreedBlockIsReused(t *testing.T) {
	var a Arena
	defer a.Close()
	for _, length := range []int{20, 205, 5000, 70_001} {
		address, _ := a.Allocate(length)
		a.Allocate(length)
		a.Free(address)
		reused, _ := a.Allocate(length)
		require.Equal(t, address, reused, "length %d", length)
	}
}

func TestLargestBlock(t *testing.T) {
	var a Arena
	defer a.Close()
	address, _ := a.Allocate(MaxBlockBytes)
	require.Len(t, a.Bytes(address), MaxBlockBytes)
	a.Free(address)
	require.Panics(t, func() { a.Allocate(MaxBlockBytes + alignment) })
}
