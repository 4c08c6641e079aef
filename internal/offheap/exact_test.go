package offheap

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExactArenaMapsOnlyWhatItAllocates(t *testing.T) {
	const byteCount = hugePageBytes/2 + cacheLineBytes
	arena := Arena{IsExact: true}
	defer arena.Release()
	_, err := Allocate[byte](&arena, byteCount)
	require.NoError(t, err)
	require.Len(t, arena.mappings[0], byteCount)
}
