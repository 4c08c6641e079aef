package mvcc_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/mvcc/mvcctest"
)

var flushOptions = mvcc.FlushOptions{
	GetSpareBytes: func() int64 { return 1 << 40 },
	Pause:         func() error { return nil },
	Retry:         func(write func() error) error { return write() },
}

// flushingEngine starts a flush in the background after every flushInterval writes.
type flushingEngine struct {
	*mvcc.DiskEngine
	flushInterval, writeCount int
	// flushed receives the result of the flush in progress. It is nil if there is none.
	flushed chan error
}

func runFlush(flush *mvcc.Flush) (manifest []byte, err error) {
	if manifest, err = flush.Run(flushOptions); err != nil {
		return nil, err
	}
	return manifest, flush.RemoveObsoleteFiles()
}

func (e *flushingEngine) waitForFlush() (err error) {
	if e.flushed != nil {
		err = <-e.flushed
		e.flushed = nil
	}
	return err
}

func (e *flushingEngine) Apply(generation uint64, mutation mvcc.Mutation) (bool, error) {
	applied, err := e.DiskEngine.Apply(generation, mutation)
	if e.writeCount++; err != nil || e.writeCount%e.flushInterval != 0 {
		return applied, err
	}
	if err := e.waitForFlush(); err != nil {
		return false, err
	}
	flush, flushed := e.Freeze(), make(chan error, 1)
	e.flushed = flushed
	go func() {
		_, err := runFlush(flush)
		flushed <- err
	}()
	return applied, nil
}

func (e *flushingEngine) GetStatistics() mvcc.Statistics {
	statistics := e.DiskEngine.GetStatistics()
	statistics.KeyCount = mvcc.CountKeys(e.DiskEngine)
	statistics.FileBytes = 0
	return statistics
}

func (e *flushingEngine) Close() error {
	if err := e.waitForFlush(); err != nil {
		return err
	}
	return e.DiskEngine.Close()
}

func newPool(t testing.TB, cacheBytes int64) *mvcc.DiskPool {
	pool := mvcc.NewDiskPool(cacheBytes)
	t.Cleanup(pool.Close)
	return pool
}

func TestDiskEngine(t *testing.T) {
	t.Parallel()
	pool := newPool(t, 1<<20)
	mvcctest.Run(t, func(t *testing.T) mvcc.Engine {
		directory := t.TempDir()
		return &flushingEngine{DiskEngine: mvcc.NewDiskEngine(pool, vfs.Default, directory), flushInterval: 1001}
	})
}

// Flushes begin inside generations, and the cache holds little.
func TestDiskEngineWithDeepTreesAndCollisions(t *testing.T) {
	t.Parallel()
	pool := newPool(t, 32<<10)
	mvcctest.Run(t, func(t *testing.T) mvcc.Engine {
		fs := vfs.NewMem()
		require.NoError(t, fs.MkdirAll("engine", 0o700))
		return &flushingEngine{DiskEngine: mvcc.NewStressedDiskEngine(pool, fs, "engine"), flushInterval: 37}
	})
}
