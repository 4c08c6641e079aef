package offheap

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTableKeepsItsRowsInMemoryAndInFiles(t *testing.T) {
	const rowCount, chunkBytes = 10_000, 4096
	directory := t.TempDir()
	table := NewTable[uint32](3, chunkBytes)
	defer table.Release()
	for row := range uint32(rowCount) {
		if row == rowCount/10 {
			table.SpillTo(directory)
		}
		require.NoError(t, table.Grow(int(row)+1))
		require.Equal(t, []uint32{0, 0, 0}, table.GetRow(row))
		copy(table.GetRow(row), []uint32{row, 1, row})
	}
	for row := range uint32(rowCount) {
		require.Equal(t, []uint32{row, 1, row}, table.GetRow(row))
		var addresses [1]*uint32
		table.LocateRows(addresses[:], []uint32{row})
		require.Same(t, &table.GetRow(row)[0], addresses[0])
	}
	require.InDelta(t, 12*rowCount/10, table.CountBytes(), chunkBytes)
	files, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, files)

	table.SpillTo(filepath.Join(directory, "missing"))
	require.ErrorIs(t, table.Grow(2*rowCount), os.ErrNotExist)
}
