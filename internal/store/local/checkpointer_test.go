package local

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

const testSegmentCount = 8

func TestHostsThatShareADiskRetryCheckpointsAtDifferentTimes(t *testing.T) {
	const trialCount = 1000
	for _, checkpointDuration := range []time.Duration{time.Second, time.Minute} {
		collisionCount, checkpointBytes := 0, int64(checkpointDuration.Seconds())*(50<<20)
		for range trialCount {
			// Two checkpoints that start together fill the disk halfway through.
			firstDelay := computeRetryDelay(time.Hour, checkpointDuration/2, checkpointBytes)
			offset := computeRetryDelay(time.Hour, checkpointDuration/2, checkpointBytes) - firstDelay
			if offset.Abs() < checkpointDuration {
				collisionCount++
			}
		}
		require.Less(t, collisionCount, 2*trialCount/3, "checkpointDuration is %v", checkpointDuration)
	}
}

func TestPauseDuringACheckpointDoesNotDelayItsRetry(t *testing.T) {
	for range 1000 {
		require.Less(t, computeRetryDelay(time.Hour, 30*time.Second, 40<<20), 10*time.Second)
		require.Less(t, computeRetryDelay(time.Hour, time.Hour, 400<<20), 100*time.Second)
	}
}

// openShardWithLog returns a shard whose log has testSegmentCount segments of new keys, for which no checkpoint is due.
func openShardWithLog(t *testing.T) (*Backend, *sizedFS) {
	fs := &sizedFS{FS: vfs.NewMem(), t: t, totalBytes: minSegmentBytes * segmentsPerDisk}
	b := openShards(t, openDisk(t, fs, "/host", nil), 1)[0]
	for index := range testSegmentCount {
		require.NoError(t, b.Commit(t.Context(), newBatch(t, uint64(index+1), index, 1, make([]byte, minSegmentBytes))))
	}
	return b, fs
}

func TestRestoreFreesTheLogBeforeItWrites(t *testing.T) {
	b, fs := openShardWithLog(t)
	require.NoError(t, b.Restore(t.Context(), &genpinv1.ReplicaState{}, func() ([]byte, error) {
		require.Less(t, fs.sumFileSizes("/host"), uint64(3*minSegmentBytes))
		return readNoChunk()
	}))
}

func TestLogOfARemovedShardIsFreed(t *testing.T) {
	b, fs := openShardWithLog(t)
	require.NoError(t, b.disk.RemoveBackend(b))
	b.disk.options.Checkpoint.Interval = 20 * time.Millisecond
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { b.disk.RunCheckpointer(ctx) })
	defer running.Wait()
	defer cancel()
	require.Eventually(t, func() bool { return fs.sumFileSizes("/host") < 3*minSegmentBytes }, 20*time.Second, time.Millisecond)
}

func TestLogIsKeptDuringTheFirstLoad(t *testing.T) {
	b, fs := openShardWithLog(t)
	closeDisk(t, b.disk)
	d := openDisk(t, fs, "/host", nil)
	reopened := d.OpenBackend(b.shard)
	// A load opens the log before it records the positions of the checkpoints.
	require.NoError(t, d.log.open(func(logMark, []byte) error { return nil }))
	require.NoError(t, d.trimLog())
	state, err := reopened.Load(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, testSegmentCount, state.Generation)
}
