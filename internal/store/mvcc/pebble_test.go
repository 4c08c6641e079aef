package mvcc_test

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/store/mvcc"
	"github.com/bilmora/genpin/internal/store/mvcc/mvcctest"
)

// The small cache makes the suite flush and compact.
func TestPebbleEngine(t *testing.T) {
	t.Parallel()
	mvcctest.Run(t, func(t *testing.T) mvcc.Engine {
		engine, err := mvcc.OpenPebbleEngine(mvcc.PebbleOptions{FS: vfs.NewMem(), Directory: "engine", CacheBytes: 2 << 20})
		require.NoError(t, err)
		return mvcc.KeyCountingEngine{Engine: engine}
	})
}

func TestPebbleWorkIsLinearInDeletedSubkeys(t *testing.T) {
	t.Parallel()
	const edgeCount, maxComparisonsPerEdge = 2000, 500
	var comparisonCount atomic.Int64
	engine, err := mvcc.OpenPebbleEngine(mvcc.CountComparisons(mvcc.PebbleOptions{FS: vfs.NewMem(), Directory: "engine"}, &comparisonCount))
	require.NoError(t, err)
	defer engine.Close()
	for index, isDelete := range []bool{false, true, false} {
		generation := uint64(index + 1)
		comparisonCount.Store(0)
		for edge := range edgeCount {
			_, err := engine.Apply(generation, mvcc.Mutation{Key: []byte("hub"), Subkey: fmt.Appendf(nil, "%04d", edge), Delete: isDelete})
			require.NoError(t, err)
		}
		more, err := engine.Collect(generation, 3*edgeCount)
		require.NoError(t, err)
		require.False(t, more)
		assert.Less(t, comparisonCount.Load(), int64(edgeCount*maxComparisonsPerEdge), "generation %d", generation)
	}
	require.EqualValues(t, edgeCount, engine.GetStatistics().VersionCount)
}

func TestPebbleDirectoryIsScratch(t *testing.T) {
	fs := vfs.NewMem()
	require.NoError(t, fs.MkdirAll("engine/stale", 0o700))
	engine, err := mvcc.OpenPebbleEngine(mvcc.PebbleOptions{FS: fs, Directory: "engine"})
	require.NoError(t, err)
	names, err := fs.List("engine")
	require.NoError(t, err)
	require.NotContains(t, names, "stale")

	require.NoError(t, engine.Close())
	names, err = fs.List("")
	require.NoError(t, err)
	require.Empty(t, names)

	_, err = mvcc.OpenPebbleEngine(mvcc.PebbleOptions{FS: fs})
	require.ErrorContains(t, err, "Directory")
}

// fullDisk refuses new files and writes whose path contains pattern, while isFull is set.
type fullDisk struct {
	pattern string
	isFull  atomic.Bool
}

func (d *fullDisk) String() string { return "full disk" }

func (d *fullDisk) MaybeError(operation errorfs.Op) error {
	needsSpace := operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpFileWrite
	if needsSpace && d.isFull.Load() && strings.Contains(operation.Path, d.pattern) {
		return syscall.ENOSPC
	}
	return nil
}

func TestPebbleReportsFullDiskAndResumes(t *testing.T) {
	for _, pattern := range []string{".sst", "MANIFEST"} {
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			disk := &fullDisk{pattern: pattern}
			engine, err := mvcc.OpenPebbleEngine(mvcc.PebbleOptions{FS: errorfs.Wrap(vfs.NewMem(), disk), Directory: "engine", CacheBytes: 2 << 20})
			require.NoError(t, err)
			value := make([]byte, 1000)
			keyCount := 0
			applyNext := func() error {
				_, err := engine.Apply(1, mvcc.Mutation{Key: fmt.Append(nil, keyCount), Value: value})
				if err == nil {
					keyCount++
				}
				return err
			}
			fillDisk := func() {
				disk.isFull.Store(true)
				firstCount := keyCount
				err := applyNext()
				for ; err == nil; err = applyNext() {
					require.Less(t, keyCount-firstCount, 4000, "unflushed data must be bounded")
				}
				require.ErrorIs(t, err, syscall.ENOSPC)
			}
			requireAllKeys := func() {
				for index := range keyCount {
					_, generation, err := engine.Get(fmt.Append(nil, index), nil, 1, nil)
					require.NoError(t, err)
					require.EqualValues(t, 1, generation)
				}
			}
			fillDisk()
			requireAllKeys()

			disk.isFull.Store(false)
			for keyCount < 6000 {
				if err := applyNext(); errors.Is(err, syscall.ENOSPC) {
					time.Sleep(time.Millisecond)
				} else {
					require.NoError(t, err)
				}
			}
			requireAllKeys()

			fillDisk()
			// Close must return although the disk is full. Pebble may report the write that failed.
			_ = engine.Close()
		})
	}
}
