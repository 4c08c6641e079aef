package mvcc_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/mvcc"
)

// interruptedExporter returns chunks of chunkBytes, and calls beforeChunk for each.
type interruptedExporter struct {
	mvcc.Exporter
	chunkBytes  int
	beforeChunk func()
}

func (x interruptedExporter) Next(buffer []byte, _ int) ([]byte, bool, error) {
	x.beforeChunk()
	return x.Exporter.Next(buffer, x.chunkBytes)
}

// applyHistory leaves roots with expired and unexpired history, tombstones on both sides of the floor, a wide key and a memtable.
func (f *diskFixture) applyHistory(keyCount int) {
	for range 8 {
		f.applyRandom(keyCount/2, keyCount, 10)
		f.collect(f.generation - min(f.generation, 3))
		f.flush()
	}
	f.applyRandom(keyCount/20, keyCount, 10)
}

func TestExportIgnoresFlushesAndCompactionsBetweenItsChunks(t *testing.T) {
	for _, mutationCount := range []int{20, 120} {
		t.Run(fmt.Sprint(mutationCount), func(t *testing.T) {
			const keyCount = 2000
			f := newDiskFixture(t, vfs.NewMem())
			f.applyHistory(keyCount)
			expected, err := f.readExport(f.reference.Export(f.floor, f.generation))
			require.NoError(t, err)
			exporter, err := f.disk.Export(f.floor, f.generation)
			require.NoError(t, err)
			listedFiles := f.listFiles()
			f.disk.LimitGarbage(0)

			actual, err := f.readExport(interruptedExporter{exporter, 16 << 10, func() {
				f.applyRandom(mutationCount, keyCount, 30)
				_, err := f.disk.Collect(f.generation, 1<<30)
				require.NoError(t, err)
				f.flush()
			}}, nil)

			require.NoError(t, err)
			require.Equal(t, removeEmptyKeys(expected), removeEmptyKeys(actual))
			require.NotSubset(t, f.listFiles(), listedFiles, "no segment was compacted")
		})
	}
}

func TestExportReadsManyKeysAndTheirHistoryAtOnce(t *testing.T) {
	const keyCount = 4000
	f := newDiskFixture(t, vfs.NewMem())
	for ; f.generation <= 5; f.generation++ {
		for index := range keyCount {
			f.apply(fmt.Sprint("key", index), "", fmt.Appendf(nil, "%0100d", f.random.Uint64()))
		}
		f.flush()
	}
	require.NoError(t, f.restart())
	f.requireSameContents()
	require.Less(t, f.pool.GetReadCount(mvcc.ReadForTransfer), uint64(keyCount/10))
}

func TestImportEqualsItsSourceAlsoAfterARestart(t *testing.T) {
	for _, chunkBytes := range []int{1, 3000, 256 << 10} {
		t.Run(fmt.Sprint(chunkBytes), func(t *testing.T) {
			f := newDiskFixture(t, vfs.NewMem())
			f.applyHistory(2000)
			// This key has the size of several segments.
			for index := range 2000 {
				f.apply("large", fmt.Sprint(index), fmt.Appendf(nil, "%0200d", f.random.Uint64()))
			}
			exporter, err := f.disk.Export(f.floor, f.generation)
			require.NoError(t, err)
			defer exporter.Close()
			f.requireSameContents()
			// The export omits superseded tombstones at or below the floor, so the statistics are those of another import.
			require.NoError(t, f.reference.Close())
			f.reference, f.fs = mvcc.NewMemoryEngine(), vfs.NewMem()
			expected, err := f.readExport(f.disk.Export(f.floor, f.generation))
			require.NoError(t, err)
			f.openEngine()

			require.NoError(t, mvcc.VisitChunks(interruptedExporter{exporter, chunkBytes, func() {}}, func(chunk []byte) error {
				defer clear(chunk)
				return errors.Join(f.disk.Import(chunk), f.reference.Import(chunk))
			}))
			require.NoError(t, errors.Join(f.disk.FinishImport(f.floor, 0), f.reference.FinishImport(f.floor, 0)))

			actual, err := f.readExport(f.disk.Export(f.floor, f.generation))
			require.NoError(t, err)
			require.Equal(t, expected, actual)
			f.requireSameContents()
			imported := f.disk.GetStatistics()
			require.Less(t, int64(len(f.listFiles())), 10+imported.FileBytes/(128<<10), "the segments are not full")
			f.flush()
			require.NoError(t, f.restart())
			f.requireSameContents()
			require.Less(t, imported.AllocatedBytes, f.disk.GetStatistics().AllocatedBytes*5/4)
		})
	}
}
