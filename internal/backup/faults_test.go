package backup

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/backup/backuptest"
)

func TestFailedWriteRemovesWhatCrashedWritersLeft(t *testing.T) {
	runForEachDriver(t, func(t *testing.T, openRepository func(uint64) *Repository) {
		r := openRepository(1)
		writeBackup(t, r, 1, 1)
		writeBackup(t, r, 2, 1)
		for _, name := range []string{"00000000000000000003-0.checkpoint", "00000000000000000004-0.checkpoint.1f.tmp"} {
			require.NoError(t, r.writeBytes(t.Context(), r.prefix+name, []byte("unverified")))
		}
		require.ErrorIs(t, r.WriteBackup(t.Context(), 5, Backup{}, func(io.Writer) error { return syscall.ENOSPC }, func() {}), syscall.ENOSPC)
		generations, objectCount := listGenerations(t, r)
		require.Equal(t, []uint64{2, 1}, generations)
		require.Equal(t, 4, objectCount)
	})
}

func TestBlockedFileCallEndsWithItsContext(t *testing.T) {
	directory := t.TempDir()
	r := openMarkedHistory(t, "file://"+directory, 1).GetBackups(testShard)
	// Opening a named pipe blocks until its other end is opened.
	blocked := Backup{name: r.prefix + "blocked"}
	path := filepath.Join(directory, blocked.name+checkpointSuffix)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, syscall.Mkfifo(path, 0o600))

	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	_, err := r.OpenBackup(ctx, blocked)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.ErrorContains(t, err, "does not answer")
	require.NoError(t, r.Close())

	require.EqualValues(t, 1, abandonedCallCount.Load())
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.Eventually(t, func() bool { return abandonedCallCount.Load() == 0 }, time.Minute, time.Millisecond)
}

func TestCallsThatNeverReturnDoNotBlockAReplacedMount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unblocked := make(chan struct{})
		defer close(unblocked)
		callDirectory := func(isHung bool) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return (&location{directory: "backups"}).runCall(ctx, func() error {
				if isHung {
					<-unblocked
				}
				return nil
			})
		}
		for start := time.Now(); time.Since(start) < 24*time.Hour; time.Sleep(10 * time.Second) {
			require.Error(t, callDirectory(true))
		}
		require.Less(t, abandonedCallCount.Load(), int32(4*maxAbandonedCalls))
		for start := time.Now(); callDirectory(false) != nil; time.Sleep(10 * time.Second) {
			require.Less(t, time.Since(start), time.Hour)
		}
		require.NoError(t, callDirectory(false))
	})
}

func TestUploadReportsProgressWithinOnePart(t *testing.T) {
	r := openMarkedHistory(t, backuptest.StartFakeS3(t), 1).GetBackups(testShard)
	var progressCount atomic.Int64
	ctx := WithTransferProgress(t.Context(), func() { progressCount.Add(1) })
	const objectBytes, maxBytesPerProgress = 4 << 20, 256 << 10
	require.NoError(t, r.writeBytes(ctx, r.prefix+"object", make([]byte, objectBytes)))
	require.GreaterOrEqual(t, progressCount.Load(), int64(objectBytes/maxBytesPerProgress))
}
