package offheap

import (
	"slices"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func TestPlannedSlicesAreAlignedAndDisjoint(t *testing.T) {
	var arena Arena
	defer arena.Release()
	var first, empty []byte
	var second []uint64
	Plan(&arena, &first, 65)
	Plan(&arena, &empty, 0)
	Plan(&arena, &second, 3)
	require.NoError(t, arena.Commit())
	copy(first, slices.Repeat([]byte{1}, 65))
	require.Equal(t, []uint64{0, 0, 0}, second)
	require.Empty(t, empty)
	require.Zero(t, uintptr(unsafe.Pointer(&second[0]))%cacheLineBytes)
}

func TestPoolReusesClearedMappings(t *testing.T) {
	var pool Pool
	arena := Arena{Pool: &pool}
	first, err := Allocate[byte](&arena, 8192)
	require.NoError(t, err)
	first[5000] = 1
	arena.Release()
	pool.Trim(time.Hour)

	for _, size := range []int{1000, 20_000, 6000} {
		elements, err := Allocate[byte](&arena, size)
		require.NoError(t, err)
		require.Equal(t, size == 6000, &elements[0] == &first[0])
		require.Equal(t, make([]byte, size), elements)
	}
	arena.Release()
	require.Len(t, pool.spares, 3)
	pool.Trim(0)
	require.Empty(t, pool.spares)
}
