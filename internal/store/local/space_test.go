package local

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// sizedFS reports the usage of a disk of totalBytes, and records its peak. It refuses no write.
type sizedFS struct {
	vfs.FS
	t          *testing.T
	totalBytes uint64
	// mutex serializes the renames of shards that load in parallel, and guards peakBytes.
	mutex     sync.Mutex
	peakBytes uint64
}

func (f *sizedFS) sumFileSizes(path string) (byteCount uint64) {
	info, err := f.Stat(path)
	if errors.Is(err, os.ErrNotExist) {
		return 0 // Another shard has renamed or removed it since the listing.
	}
	require.NoError(f.t, err)
	if !info.IsDir() {
		return uint64(info.Size())
	}
	names, err := f.List(path)
	require.NoError(f.t, err)
	for _, name := range names {
		byteCount += f.sumFileSizes(f.PathJoin(path, name))
	}
	return byteCount
}

func (f *sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: f.totalBytes, AvailBytes: f.totalBytes - min(f.totalBytes, f.sumFileSizes("/host"))}, nil
}

// Rename is called when a checkpoint is complete, and nothing that it replaces has been removed.
func (f *sizedFS) Rename(oldPath, newPath string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.peakBytes = max(f.peakBytes, f.sumFileSizes("/host"))
	return f.FS.Rename(oldPath, newPath)
}

func TestLoadAndOverwritesFitTheDocumentedDiskSize(t *testing.T) {
	const batchCount, batchKeyCount = 240, 10
	for _, test := range []struct {
		shardCount, overwriteCount, valueBytes int
		// hostCount is the number of such hosts for which the disk is sized.
		hostCount uint64
	}{
		{1, batchCount / 6, 4000, 1},
		{4, 3 * batchCount / 2, 4000, 1},
		{12, batchCount + 4, 15_000, 100},
	} {
		t.Run(fmt.Sprint(test.shardCount, " shards"), func(t *testing.T) {
			documentedBytes := uint64(2.1 * batchCount * batchKeyCount * test.valueBytes)
			fs := &sizedFS{FS: vfs.NewMem(), t: t, totalBytes: test.hostCount * documentedBytes}
			d := openDisk(t, fs, "/host", nil)
			backends := openShards(t, d, test.shardCount)
			for index := range batchCount + test.overwriteCount {
				b := backends[index%test.shardCount]
				batch := newBatch(t, b.state.Generation+1, index%batchCount*batchKeyCount, batchKeyCount, make([]byte, test.valueBytes))
				batch.Floor = batch.ThroughGeneration
				require.NoError(t, b.Commit(t.Context(), batch))
				_, err := b.Collect(t.Context(), replayCollectLimit)
				require.NoError(t, err)
				for due := d.findDueBackend(1); due != nil; due = d.findDueBackend(1) {
					require.NoError(t, d.replaceCheckpoint(t.Context(), due))
				}
			}
			require.GreaterOrEqual(t, d.GetCheckpointCount(), uint64(test.shardCount))
			require.LessOrEqual(t, fs.peakBytes, documentedBytes)
		})
	}
}

func TestRoundTrigger(t *testing.T) {
	const mebibyte = 1 << 20
	for name, test := range map[string]struct {
		checkpointMiB, logMiB, availableMiB int64
		isDue                               bool
	}{
		"initial load on a large disk":      {0, 1020, 9000, false},
		"initial load and overwrites":       {0, 1060, 9000, true},
		"initial load on a small disk":      {0, 1000, 1900, true},
		"no space for the first round":      {0, 1060, 900, false},
		"log below the spare space":         {1000, 40, 1060, false},
		"log at the spare space":            {1000, 50, 1050, true},
		"checkpoint with encoding overhead": {1030, 20, 1050, true},
		"data that has shrunk":              {2000, 20, 1500, true},
		"no space for a successor":          {1000, 200, 900, false},
		"excessive write amplification":     {1000, 10, 1001, false},
	} {
		usage := diskUsage{1000 * mebibyte, test.checkpointMiB * mebibyte, test.logMiB * mebibyte}
		space := roundSpace{availableBytes: test.availableMiB * mebibyte}
		space.addShard(usage.dataBytes, usage.checkpointBytes)
		require.Equal(t, test.isDue, space.isRoundDue(usage, 1), name)
	}
}

func TestRequestForSpaceStartsARoundThatFreesIt(t *testing.T) {
	const dataBytes = 100_000
	d := openDisk(t, &sizedFS{FS: vfs.NewMem(), t: t, totalBytes: 100 * dataBytes}, "/host", nil)
	b := openShards(t, d, 1)[0]
	require.NoError(t, b.Commit(t.Context(), newBatch(t, 1, 0, 1, make([]byte, dataBytes))))
	require.Nil(t, d.findDueBackend(1))
	reservedBytes := b.RequestSpace(0)
	require.InEpsilon(t, dataBytes, reservedBytes, 0.05)
	spareBytes := uint64(d.getAvailableBytes()) - reservedBytes
	for missingBytes, isDue := range map[uint64]bool{0: false, dataBytes / 2: true, 2 * dataBytes: false} {
		b.RequestSpace(spareBytes + missingBytes)
		require.Equal(t, isDue, d.findDueBackend(1) != nil, "missingBytes is %d", missingBytes)
		require.Nil(t, d.findDueBackend(1), "a request that is not repeated expires")
	}
}
