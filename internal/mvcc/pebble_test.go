package mvcc_test

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/mvcc/mvcctest"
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

const collectedSubkeyCount = 6000

// openEngineWithCollectedSubkeys returns an engine whose key "hub" has the subkeys "a" and "c". Many with the prefix "b" were collected.
func openEngineWithCollectedSubkeys(t *testing.T, options mvcc.PebbleOptions, comparisonCount *atomic.Int64) mvcc.Engine {
	options.Directory = "engine"
	engine, err := mvcc.OpenPebbleEngine(mvcc.CountComparisons(options, comparisonCount))
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, engine.Close()) })
	applyMutation := func(generation uint64, subkey string, isDelete bool) {
		_, err := engine.Apply(generation, mvcc.Mutation{Key: []byte("hub"), Subkey: []byte(subkey), Delete: isDelete})
		require.NoError(t, err)
	}
	applyMutation(1, "a", false)
	applyMutation(1, "c", false)
	for generation := uint64(1); generation <= 2; generation++ {
		for index := range collectedSubkeyCount {
			applyMutation(generation, fmt.Sprint("b", index), generation == 2)
		}
	}
	more, err := engine.Collect(2, 3*collectedSubkeyCount)
	require.NoError(t, err)
	require.False(t, more)
	return engine
}

func TestPebbleScansDoNotKeepPassingCollectedSubkeys(t *testing.T) {
	t.Parallel()
	// In the bubble, Wait excludes the comparisons of flushes and compactions that precede a scan.
	synctest.Test(t, func(t *testing.T) {
		const maxComparisons, maxSlowScans = 500, 5
		var comparisonCount atomic.Int64
		engine := openEngineWithCollectedSubkeys(t, mvcc.PebbleOptions{FS: vfs.NewMem()}, &comparisonCount)
		countComparisons := func(prefix string, expectedRowCount int) int {
			synctest.Wait()
			comparisonCount.Store(0)
			var rows mvcc.Rows
			_, err := engine.Scan([]byte("hub"), 2, mvcc.ScanOptions{Prefix: []byte(prefix)}, &rows)
			require.NoError(t, err)
			require.Equal(t, expectedRowCount, rows.Len())
			return int(comparisonCount.Load())
		}
		assert.Less(t, countComparisons("a", 1), maxComparisons, "the scan left its prefix")
		for slowScanCount := 0; countComparisons("", 2) > maxComparisons; slowScanCount++ {
			require.Less(t, slowScanCount, maxSlowScans)
			time.Sleep(2 * time.Second)
		}
	})
}

func TestPebbleClosesWhileAKeyCompactionWaitsForSpace(t *testing.T) {
	for _, pattern := range []string{".sst", "MANIFEST"} {
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			disk := &fullDisk{pattern: pattern}
			engine := openEngineWithCollectedSubkeys(t, mvcc.PebbleOptions{FS: errorfs.Wrap(vfs.NewMem(), disk)}, new(atomic.Int64))
			disk.isFull.Store(true)
			require.EventuallyWithT(t, func(attempt *assert.CollectT) {
				var rows mvcc.Rows
				_, err := engine.Scan([]byte("hub"), 2, mvcc.ScanOptions{}, &rows)
				assert.NoError(t, err)
				assert.Equal(t, 2, rows.Len())
				_, err = engine.Apply(3, mvcc.Mutation{Key: []byte("other")})
				assert.ErrorIs(attempt, err, syscall.ENOSPC)
			}, time.Minute, 10*time.Millisecond)
			// Pebble may report the write that failed.
			_ = engine.Close()
		})
	}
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
