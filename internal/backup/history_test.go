package backup

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/backup/backuptest"
)

func runForEachBucket(t *testing.T, test func(t *testing.T, bucketURL string)) {
	t.Run("file", func(t *testing.T) { test(t, "file://"+filepath.Join(t.TempDir(), "backups")+"?create_dir=true") })
	t.Run("s3", func(t *testing.T) { test(t, backuptest.StartFakeS3(t)) })
}

func openHistory(t *testing.T, bucketURL string, historyID uint64) *History {
	history, err := OpenHistory(t.Context(), bucketURL, testShard.ClusterId, historyID)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, history.Close()) })
	return history
}

func openMarkedHistory(t *testing.T, bucketURL string, historyID uint64) *History {
	history := openHistory(t, bucketURL, historyID)
	require.NoError(t, history.WriteMarker(t.Context()))
	return history
}

func TestOnlyOneClaimOfAnEpochSucceeds(t *testing.T) {
	runForEachBucket(t, func(t *testing.T, bucketURL string) {
		history := openMarkedHistory(t, bucketURL, 1)
		for epoch := uint64(9); epoch <= 10; epoch++ {
			var successCount atomic.Int32
			var claims sync.WaitGroup
			for parent := range uint64(8) {
				claimant := openHistory(t, bucketURL, 1)
				claims.Go(func() {
					if err := claimant.CreateEpoch(t.Context(), epoch, parent); err == nil {
						successCount.Add(1)
					} else {
						assert.ErrorIs(t, err, ErrEpochExists)
					}
				})
			}
			claims.Wait()
			require.EqualValues(t, 1, successCount.Load())
			last, err := history.FindLastEpoch(t.Context())
			require.NoError(t, err)
			require.Equal(t, epoch, last)
		}
	})
}

func TestNewestArchivedGenerationCoversAllSets(t *testing.T) {
	runForEachBucket(t, func(t *testing.T, bucketURL string) {
		history := openMarkedHistory(t, bucketURL, 1)
		require.NoError(t, history.GetArchive(0).WriteSegment(t.Context(), Segment{Through: 5}, nil))
		require.NoError(t, history.GetArchive(1).WriteSegment(t.Context(), Segment{Through: 7}, nil))
		newest, err := history.FindNewestArchivedGeneration(t.Context(), 3)
		require.NoError(t, err)
		require.EqualValues(t, 7, newest)
	})
}

func TestCreationMarksOnlyTheLocationInWhichItBegan(t *testing.T) {
	runForEachBucket(t, func(t *testing.T, bucketURL string) {
		history := openHistory(t, bucketURL, 1)
		require.NoError(t, openHistory(t, bucketURL, 2).BeginCreation(t.Context()))
		require.ErrorIs(t, history.FinishCreation(t.Context()), ErrUnmarked)

		require.NoError(t, history.BeginCreation(t.Context()))
		records, err := ReadClusterRecords(t.Context(), bucketURL, testShard.ClusterId)
		require.NoError(t, err)
		require.Empty(t, records.AnyKey, "a creation that fails here can be repeated")

		require.NoError(t, history.FinishCreation(t.Context()))
		require.NoError(t, history.CheckMarker(t.Context()))
	})
}

func TestOpenClientUsesRotatedCredentials(t *testing.T) {
	bucketURL := backuptest.StartFakeS3(t)
	var authorization atomic.Value
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		authorization.Store(request.Header.Get("Authorization"))
	}))
	defer server.Close()
	bucketURL, _, _ = strings.Cut(bucketURL, "endpoint=")
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	writeCredentials := func(keyID string) {
		content := fmt.Appendf(nil, "[default]\naws_access_key_id = %s\naws_secret_access_key = test\n", keyID)
		require.NoError(t, os.WriteFile(os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), content, 0o600))
	}
	writeCredentials("first")
	history := openHistory(t, bucketURL+"endpoint="+server.URL, 1)
	require.NoError(t, history.CheckMarker(t.Context()))
	require.Contains(t, authorization.Load(), "Credential=first/")

	writeCredentials("second")
	time.Sleep(credentialsLifetime)
	require.NoError(t, history.CheckMarker(t.Context()))
	require.Contains(t, authorization.Load(), "Credential=second/")
}

func TestUnmarkedLocationIsUnavailableAndStaysUnchanged(t *testing.T) {
	runForEachBucket(t, func(t *testing.T, bucketURL string) {
		history := openHistory(t, bucketURL, 1)
		// The marker of another history does not count.
		openMarkedHistory(t, bucketURL, 2)
		ctx := t.Context()
		segments := history.GetArchive(0)
		backups := history.GetBackups(testShard)
		requireUnmarked := func(_ any, err error) {
			t.Helper()
			require.ErrorIs(t, err, ErrUnmarked)
			require.False(t, IsNotFound(err))
		}
		requireUnmarked(segments.ListSegments(ctx))
		requireUnmarked(segments.ReadSegment(ctx, Segment{Through: 1}))
		requireUnmarked(backups.ListBackups(ctx))
		requireUnmarked(history.FindLastEpoch(ctx))
		requireUnmarked(nil, history.CreateEpoch(ctx, 1, 1))
		requireUnmarked(nil, segments.WriteSegment(ctx, Segment{Through: 1}, nil))
		requireUnmarked(nil, segments.RemoveSegments(ctx, 2, 1))
		requireUnmarked(nil, backups.WriteBackup(ctx, 1, Backup{}, func(io.Writer) error { return nil }, func() {}))
		keys, err := history.IgnoreMarker().listKeys(ctx)
		require.NoError(t, err)
		require.Len(t, keys, 1)
	})
}

func TestWriteFailsIfTheMountGoesDuringIt(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "backups")
	history := openMarkedHistory(t, "file://"+directory+"?create_dir=true", 1)
	err := history.writeObject(t.Context(), history.prefix+"object", streamedUpload, func(io.Writer) error {
		return errors.Join(os.Rename(directory, directory+"-volume"), os.Mkdir(directory, 0o700))
	})
	require.Error(t, err)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestRemovalsCountAsProgress(t *testing.T) {
	runForEachBucket(t, func(t *testing.T, bucketURL string) {
		history := openMarkedHistory(t, bucketURL, 1)
		require.NoError(t, history.writeBytes(t.Context(), "object", nil))
		var hasProgressed atomic.Bool
		require.NoError(t,
			history.removeObject(WithTransferProgress(t.Context(), func() { hasProgressed.Store(true) }), "object"))
		require.True(t, hasProgressed.Load())
	})
}

// K1842
func TestLateObjectsOfAnInterruptedRestoreAreIgnoredAndRemoved(t *testing.T) {
	ctx, bucketURL := t.Context(), "file://"+t.TempDir()
	lost := openMarkedHistory(t, bucketURL, 1)
	interrupted, restored := lost.GetRestoreTarget("restored", 2), lost.GetRestoreTarget("restored", 3)
	require.NoError(t, interrupted.BeginRestore(ctx))
	require.NoError(t, restored.BeginRestore(ctx))
	for _, history := range []*History{lost, interrupted, restored} {
		require.NoError(t, history.GetArchive(0).WriteSegment(ctx, Segment{After: 1, Through: 2}, []byte("value")))
		writeBackup(t, history.GetBackups(testShard), 2, 1)
	}
	require.NoError(t, restored.FinishRestore(ctx, []byte("manifest")))
	records, err := ReadClusterRecords(ctx, bucketURL, "restored")
	require.NoError(t, err)
	require.Equal(t, []uint64{3}, records.ArchivedHistories)

	keysBefore, err := restored.listKeys(ctx)
	require.NoError(t, err)
	require.NoError(t, restored.RemoveAbandonedRestores(ctx))
	keys, err := restored.listKeys(ctx)
	require.NoError(t, err)
	require.Less(t, len(keys), len(keysBefore))
	require.Equal(t, slices.DeleteFunc(keysBefore, func(key string) bool { return strings.Contains(key, "/0000000000000002/") }), keys)
}
