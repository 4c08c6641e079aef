package mvcc_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/mvcc/mvcctest"
)

func TestMemoryEngine(t *testing.T) {
	t.Parallel()
	mvcctest.Run(t, func(*testing.T) mvcc.Engine { return mvcc.NewMemoryEngine() })
}

func TestGraphMemoryEngine(t *testing.T) {
	t.Parallel()
	mvcctest.Run(t, func(*testing.T) mvcc.Engine { return mvcc.NewGraphMemoryEngine() })
}

// The mask leaves two stripes and 16 tags, half of them near the end of the table.
func TestMemoryEngineWithCollisionsAndDeepTrees(t *testing.T) {
	t.Parallel()
	mvcctest.Run(t, func(*testing.T) mvcc.Engine { return mvcc.NewStressedMemoryEngine(0x1f00_0000) })
}

func TestMemoryEngineReadsDoNotAllocate(t *testing.T) {
	engine := mvcc.NewMemoryEngine()
	defer engine.Close()
	key, subkey := []byte("key"), []byte("7")
	for index := range 1000 {
		_, err := engine.Apply(1, mvcc.Mutation{Key: key, Subkey: fmt.Append(nil, index), Value: make([]byte, 100)})
		require.NoError(t, err)
	}
	var rows mvcc.Rows
	var buffer []byte
	require.Zero(t, testing.AllocsPerRun(10, func() {
		buffer, _, _ = engine.Get(key, subkey, 1, buffer[:0])
		_, _ = engine.Scan(key, 1, mvcc.ScanOptions{}, &rows)
	}))
	require.Len(t, buffer, 100)
	require.Equal(t, 1000, rows.Len())
}
