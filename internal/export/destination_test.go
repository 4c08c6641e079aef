package export

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/backup/backuptest"
)

// K1357
func TestOnlyOneExportClaimsALocation(t *testing.T) {
	linkPath := filepath.Join(t.TempDir(), "latest")
	require.NoError(t, os.Symlink(t.TempDir(), linkPath))
	for _, location := range []string{linkPath, backuptest.AddKey(backuptest.StartFakeS3(t), "export")} {
		first, err := openEmptyDestination(t.Context(), location)
		require.NoError(t, err)
		second, err := openEmptyDestination(t.Context(), location)
		require.NoError(t, err)
		require.NoError(t, first.claim(t.Context()))
		require.ErrorIs(t, second.claim(t.Context()), errClaimed)
		_, err = openEmptyDestination(t.Context(), location)
		require.ErrorContains(t, err, "expected a new or empty directory")
	}
}

func TestClaimSurvivesALostResponse(t *testing.T) {
	var hasLostResponse atomic.Bool
	bucketURL := backuptest.StartInterceptedS3(t, func(writer http.ResponseWriter, request *http.Request, bucket http.Handler) {
		if request.Method == http.MethodPut && !hasLostResponse.Swap(true) {
			bucket.ServeHTTP(httptest.NewRecorder(), request)
			panic(http.ErrAbortHandler)
		}
		bucket.ServeHTTP(writer, request)
	})
	output, err := openEmptyDestination(t.Context(), bucketURL)
	require.NoError(t, err)
	require.NoError(t, output.claim(t.Context()))
	require.True(t, hasLostResponse.Load())
}

// K1426
func TestURLIsNotARelativePath(t *testing.T) {
	t.Chdir(t.TempDir())
	directory := filepath.Join(t.TempDir(), "export")
	_, err := openEmptyDestination(t.Context(), "file://"+directory)
	require.NoError(t, err)
	require.DirExists(t, directory)
	for _, location := range []string{"gs://bucket/export", "s3a://bucket/export", "file://host/export"} {
		_, err := openEmptyDestination(t.Context(), location)
		require.ErrorContains(t, err, "is not a path")
	}
	entries, err := os.ReadDir(".")
	require.NoError(t, err)
	require.Empty(t, entries)
}

// K1427
func TestDirectoryMarkerIsNoFile(t *testing.T) {
	bucketURL := backuptest.StartInterceptedS3(t, func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
		_, _ = writer.Write([]byte(`<ListBucketResult><Contents><Key>export/</Key><Size>0</Size>
			<LastModified>2020-01-01T00:00:00Z</LastModified></Contents></ListBucketResult>`))
	})
	_, err := openEmptyDestination(t.Context(), backuptest.AddKey(bucketURL, "export"))
	require.NoError(t, err)
}

// K1427
func TestLongNamesGetDistinctDirectories(t *testing.T) {
	directory := t.TempDir()
	for _, suffix := range []string{"a", "b"} {
		require.NoError(t, os.Mkdir(filepath.Join(directory, formatDirectoryName(strings.Repeat("я", 100)+suffix)), 0o700))
	}
}

// K1664
func TestParentOfALinkedWorkingDirectoryIsThatOfItsTarget(t *testing.T) {
	parent, linkPath := t.TempDir(), filepath.Join(t.TempDir(), "current")
	require.NoError(t, os.Mkdir(filepath.Join(parent, "release"), 0o700))
	require.NoError(t, os.Symlink(filepath.Join(parent, "release"), linkPath))
	t.Chdir(linkPath)
	output, err := openEmptyDestination(t.Context(), "../export")
	require.NoError(t, err)
	require.NoError(t, output.bucket.WriteAll(t.Context(), ManifestName, nil, nil))
	require.FileExists(t, filepath.Join(parent, "export", ManifestName))
}
