package backup

import (
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/checkpoint"
	"github.com/bilmora/genpin/storekit"
)

var testShard = &genpinv1.ShardIdentity{ClusterId: "test", Store: genpinv1.Store_STORE_FEATURE, ShardCount: 1}

func runForEachDriver(t *testing.T, test func(t *testing.T, openRepository func(historyID uint64) *Repository)) {
	runForEachBucket(t, func(t *testing.T, bucketURL string) {
		test(t, func(historyID uint64) *Repository {
			return openMarkedHistory(t, bucketURL, historyID).GetBackups(testShard)
		})
	})
}

// singleRowSnapshot holds one version.
type singleRowSnapshot struct {
	generation uint64
	valueBytes int
}

func (s singleRowSnapshot) GetState() *genpinv1.ReplicaState {
	return &genpinv1.ReplicaState{HistoryId: 1, Generation: s.generation}
}

func (s singleRowSnapshot) AppendChunk(buffer []byte, _ int) ([]byte, bool, error) {
	mutation := storekit.Mutation{Key: []byte("key"), Value: make([]byte, s.valueBytes)}
	return storekit.AppendVersion(buffer, storekit.Version{Mutation: mutation, Generation: s.generation}), true, nil
}

func (singleRowSnapshot) Close() {}

func writeBackup(t *testing.T, r *Repository, generation uint64, valueBytes int) {
	backups, err := r.ListBackups(t.Context())
	require.NoError(t, err)
	require.NoError(t, r.WriteBackup(t.Context(), generation, append(backups, Backup{})[0], func(output io.Writer) error {
		return checkpoint.Write(t.Context(), output, testShard, singleRowSnapshot{generation, valueBytes}, nil)
	}, func() {}))
}

func listGenerations(t *testing.T, r *Repository) (generations []uint64, objectCount int) {
	backups, err := r.ListBackups(t.Context())
	require.NoError(t, err)
	for _, backup := range backups {
		generations = append(generations, backup.Generation)
	}
	keys, err := r.listKeys(t.Context())
	require.NoError(t, err)
	return generations, len(keys)
}

func TestNewestTwoBackupsAreKept(t *testing.T) {
	runForEachDriver(t, func(t *testing.T, openRepository func(uint64) *Repository) {
		r, otherHistory := openRepository(1), openRepository(2)
		writeBackup(t, otherHistory, 1, 1)
		writeBackup(t, r, 9, 1)
		writeBackup(t, r, 10, 1)
		// The size needs a multipart upload.
		writeBackup(t, r, 100, streamedUpload.partBytes+1000)
		// A former writer finishes late.
		writeBackup(t, r, 5, 1)
		generations, objectCount := listGenerations(t, r)
		require.Equal(t, []uint64{100, 10}, generations)
		require.Equal(t, 4, objectCount)
		generations, _ = listGenerations(t, otherHistory)
		require.Equal(t, []uint64{1}, generations)
	})
}

func TestUnverifiedBackupDoesNotCount(t *testing.T) {
	runForEachDriver(t, func(t *testing.T, openRepository func(uint64) *Repository) {
		r := openRepository(1)
		writeBackup(t, r, 1, 1)
		writeBackup(t, r, 2, 1)
		writeGarbage := func(output io.Writer) error {
			_, err := output.Write([]byte("not a checkpoint"))
			return err
		}
		require.ErrorIs(t, r.WriteBackup(t.Context(), 3, Backup{}, writeGarbage, func() {}), storekit.ErrCorrupt)
		failure := errors.New("export failed")
		require.ErrorIs(t, r.WriteBackup(t.Context(), 4, Backup{}, func(output io.Writer) error {
			return errors.Join(writeGarbage(output), failure)
		}, func() {}), failure)
		// This object is what a crash before verification leaves.
		require.NoError(t, r.writeObject(t.Context(), r.prefix+"00000000000000000005-0"+checkpointSuffix, streamedUpload, writeGarbage))
		generations, objectCount := listGenerations(t, r)
		require.Equal(t, []uint64{2, 1}, generations)
		require.Equal(t, 5, objectCount)

		writeBackup(t, r, 6, 1)
		writeBackup(t, r, 7, 1)
		generations, objectCount = listGenerations(t, r)
		require.Equal(t, []uint64{7, 6}, generations)
		require.Equal(t, 4, objectCount)
	})
}

func TestFileDriverSyncsEveryDirectoryThatGotAnEntry(t *testing.T) {
	parent := t.TempDir()
	repository := openMarkedHistory(t, "file://"+filepath.Join(parent, "backups")+"?create_dir=true", 1).GetBackups(testShard)
	var synced []string
	repository.fs = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpOpenDir {
			synced = append(synced, operation.Path)
		}
		return nil
	}))
	require.NoError(t, repository.writeObject(t.Context(), repository.prefix+"object", streamedUpload, func(io.Writer) error { return nil }))
	var expected []string
	for _, directory := range []string{"backups/test/feature-0/0000000000000001", "backups/test/feature-0", "backups/test", "backups", ""} {
		expected = append(expected, filepath.Join(parent, directory))
	}
	require.Equal(t, expected, synced)
}

func TestLocalBackupsAreAccessibleOnlyToTheirOwner(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "backups")
	repository := openMarkedHistory(t, "file://"+directory+"?create_dir=true", 1).GetBackups(testShard)
	writeBackup(t, repository, 1, 10)
	var modes []string
	require.NoError(t, filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		modes = append(modes, info.Mode().String())
		return err
	}))
	require.Equal(t, []string{"-rw-------", "drwx------"}, slices.Compact(slices.Sorted(slices.Values(modes))))
}
