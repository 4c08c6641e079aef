package mvcc_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/mvcc/mvcctest"
)

// K1378, K1911
func TestOpenFilesDoNotGrowWithTheHistory(t *testing.T) {
	const flushCount, cachedFileCount = 600, 8
	var openCount, peakCount atomic.Int64
	f := newDiskFixture(t, vfs.WithLogging(vfs.NewMem(), func(format string, arguments ...any) {
		var operation string
		_, _ = fmt.Sscan(fmt.Sprintf(format, arguments...), &operation)
		switch operation {
		case "create:", "open:", "open-dir:":
			peakCount.Store(max(peakCount.Load(), openCount.Add(1)))
		case "close:":
			openCount.Add(-1)
		}
	}))
	f.pool.LimitOpenFiles(cachedFileCount)
	for index := range flushCount {
		// Each key has its history in a segment of its own, so one batch of the export needs hundreds of files.
		for range 2 {
			f.generation++
			f.apply(fmt.Sprint("key", index), "", fmt.Append(nil, f.generation))
		}
		f.flush()
	}
	require.Greater(t, len(f.listFiles()), flushCount)

	require.NoError(t, f.disk.Close())
	require.Zero(t, openCount.Load())
	f.openEngine()
	f.pool.LimitOpenFiles(cachedFileCount)
	require.NoError(t, f.disk.LoadManifest(f.manifest))
	require.NoError(t, f.disk.FinishImport(0, 0))
	f.requireSameContents()
	var readers errgroup.Group
	for range 16 {
		exporter, err := f.disk.Export(f.floor, f.generation)
		readers.Go(func() error {
			_, readErr := f.readExport(exporter, err)
			return readErr
		})
	}
	require.NoError(t, readers.Wait())
	require.EqualValues(t, cachedFileCount, openCount.Load())
	// Beside the cached files there are those that are being read, and those that the cache is evicting for them.
	require.LessOrEqual(t, peakCount.Load(), int64(3*cachedFileCount))
}

// Reads reopen files while flushes remove them.
func TestDiskEngineWithOneCachedFile(t *testing.T) {
	t.Parallel()
	pool := newPool(t, 32<<10)
	pool.LimitOpenFiles(1)
	mvcctest.Run(t, func(t *testing.T) mvcc.Engine {
		fs := vfs.NewMem()
		require.NoError(t, fs.MkdirAll("engine", 0o700))
		return &flushingEngine{DiskEngine: mvcc.NewStressedDiskEngine(pool, fs, "engine"), flushInterval: 211}
	})
}
