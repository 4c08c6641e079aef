package local

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/mvcc"
)

const admissionDataBytes = 1 << 20

// openShardWithSpareBytes returns a shard of admissionDataBytes on a disk that has spareBytes beyond its first checkpoint.
func openShardWithSpareBytes(t *testing.T, spareBytes uint64) *Backend {
	fs := &sizedFS{FS: vfs.NewMem(), t: t, totalBytes: 2*admissionDataBytes + spareBytes}
	d := openDisk(t, fs, "/host", nil)
	b := openShards(t, d, 1)[0]
	require.NoError(t, b.Commit(t.Context(), newBatch(t, 1, 0, 1, make([]byte, admissionDataBytes))))
	return b
}

func TestConcurrentCommitsShareTheSpareSpace(t *testing.T) {
	b := openShardWithSpareBytes(t, 3*admissionDataBytes)
	release, isAdmitted := b.AdmitCommit(admissionDataBytes)
	require.True(t, isAdmitted)
	require.Nil(t, b.disk.findDueBackend(1))
	_, isAdmitted = b.AdmitCommit(admissionDataBytes)
	require.False(t, isAdmitted)
	require.Same(t, b, b.disk.findDueBackend(1), "a refused commit starts a round")
	release()
	_, isAdmitted = b.AdmitCommit(admissionDataBytes)
	require.True(t, isAdmitted)
}

func TestCommitsLeaveTheSpaceOfAFlush(t *testing.T) {
	pool := mvcc.NewDiskPool(0)
	t.Cleanup(pool.Close)
	fs := &sizedFS{FS: vfs.NewMem(), t: t, totalBytes: 8 * admissionDataBytes}
	d := openDisk(t, fs, "/host", nil)
	d.options.OpenEngine = func(directory string) (mvcc.Engine, error) { return mvcc.NewDiskEngine(pool, fs, directory), nil }
	b := openShards(t, d, 1)[0]
	generation := uint64(0)
	for release, isAdmitted := b.AdmitCommit(1 << 16); isAdmitted; release, isAdmitted = b.AdmitCommit(1 << 16) {
		generation++
		batch := newBatch(t, generation, int(generation%32), 1, make([]byte, 1<<16))
		batch.Floor = generation
		require.NoError(t, b.Commit(t.Context(), batch))
		release()
	}
	require.Less(t, generation<<16, fs.totalBytes/2)
	// The refusal starts a flush, which fits the disk and lets the log be trimmed.
	_, err := b.Collect(t.Context(), 1)
	require.NoError(t, err)
	running := b.data.flushes.running
	<-running.done
	require.NoError(t, running.err)
	_, isAdmitted := b.AdmitCommit(1 << 16)
	require.True(t, isAdmitted)
}

func TestCheckpointEstimateOmitsHistoryThatASnapshotRetains(t *testing.T) {
	const valueBytes, windowGenerationCount = admissionDataBytes / 16, 4
	b := openShardWithSpareBytes(t, 3*admissionDataBytes/2)
	snapshot, err := b.OpenSnapshot(t.Context())
	require.NoError(t, err)
	defer snapshot.Close()
	for generation := uint64(2); generation < 100; generation++ {
		release, isAdmitted := b.AdmitCommit(valueBytes)
		if !isAdmitted {
			require.Same(t, b, b.disk.findDueBackend(1), "generation %d", generation)
			require.NoError(t, b.disk.replaceCheckpoint(t.Context(), b))
			release, isAdmitted = b.AdmitCommit(valueBytes)
		}
		require.True(t, isAdmitted, "generation %d", generation)
		batch := newBatch(t, generation, 1, 1, make([]byte, valueBytes))
		batch.Floor = max(generation, windowGenerationCount+1) - windowGenerationCount
		require.NoError(t, b.Commit(t.Context(), batch))
		release()
		_, err := b.Collect(t.Context(), replayCollectLimit)
		require.NoError(t, err)
	}
	require.Greater(t, b.GetStatistics().HistoryBytes, uint64(5*admissionDataBytes))
	estimatedBytes := b.disk.estimateRound().usage.dataBytes
	require.NoError(t, b.disk.replaceCheckpoint(t.Context(), b))
	require.InEpsilon(t, b.getCheckpoint().byteCount, estimatedBytes, 0.01)

	_, err = b.Load(t.Context())
	require.NoError(t, err)
	require.Equal(t, estimatedBytes, b.disk.estimateRound().usage.dataBytes, "the imported history counts")
}

// openShardsForRestore returns a loaded shard of admissionDataBytes whose log is three times that, on a disk of
// totalBytes, and a function that restores a second shard of that disk from a copy of the first.
func openShardsForRestore(t *testing.T, totalBytes uint64) (loaded *Backend, restore func(context.Context) error) {
	backends := openShards(t, openDisk(t, &sizedFS{FS: vfs.NewMem(), t: t, totalBytes: totalBytes}, "/host", nil), 2)
	loaded = backends[0]
	for generation := uint64(1); generation <= 3; generation++ {
		batch := newBatch(t, generation, 0, 1, make([]byte, admissionDataBytes))
		batch.Floor = generation
		require.NoError(t, loaded.Commit(t.Context(), batch))
		_, err := loaded.Collect(t.Context(), replayCollectLimit)
		require.NoError(t, err)
	}
	snapshot, err := loaded.OpenSnapshot(t.Context())
	require.NoError(t, err)
	defer snapshot.Close()
	chunk, _, err := snapshot.AppendChunk(nil, 2*admissionDataBytes)
	require.NoError(t, err)
	return loaded, func(ctx context.Context) error {
		isRead := false
		return backends[1].Restore(ctx, snapshot.GetState(), func() ([]byte, error) {
			if isRead {
				return readNoChunk()
			}
			isRead = true
			return chunk, nil
		})
	}
}

func TestRestoreWaitsForTheRoundWhoseSpaceItWouldTake(t *testing.T) {
	loaded, restore := openShardsForRestore(t, 11*admissionDataBytes/2)
	d := loaded.disk
	result := make(chan error, 1)
	go func() { result <- restore(t.Context()) }()
	require.Eventually(t, d.admission.isRoundRequested.Load, 20*time.Second, time.Millisecond)
	require.Empty(t, result)
	_, isAdmitted := loaded.AdmitCommit(1)
	require.False(t, isAdmitted, "the restore precedes commits")
	require.Same(t, loaded, d.findDueBackend(1))
	require.NoError(t, d.replaceCheckpoint(t.Context(), loaded))
	require.NoError(t, <-result)
}

func TestRestoreDoesNotWaitForARoundThatDoesNotFit(t *testing.T) {
	_, restore := openShardsForRestore(t, 7*admissionDataBytes/2)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	require.NoError(t, restore(ctx))
}
