package reclaim

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func createFile(t *testing.T) (path string, contents []byte) {
	t.Helper()
	path, contents = filepath.Join(t.TempDir(), "file"), bytes.Repeat([]byte{7}, 2*truncateStepBytes+1)
	require.NoError(t, os.WriteFile(path, contents, 0o600))
	return path, contents
}

func TestRemoveFileTruncatesInStepsUntilTheContextEnds(t *testing.T) {
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for ctx, expectedSize := range map[context.Context]int64{t.Context(): 1, ended: truncateStepBytes + 1} {
		path, _ := createFile(t)
		// An O_PATH descriptor shows the size without counting as an open file.
		descriptor, err := unix.Open(path, unix.O_PATH, 0)
		require.NoError(t, err)
		require.NoError(t, RemoveFile(ctx, path, 0, func() error { return os.Remove(path) }))
		require.NoFileExists(t, path)
		var status unix.Stat_t
		require.NoError(t, errors.Join(unix.Fstat(descriptor, &status), unix.Close(descriptor)))
		require.Equal(t, expectedSize, status.Size)
	}
}

func TestRemoveFileKeepsContentsThatOthersUse(t *testing.T) {
	for name, retain := range map[string]func(path string) (read func() ([]byte, error)){
		"hard link": func(path string) func() ([]byte, error) {
			require.NoError(t, os.Link(path, path+".link"))
			return func() ([]byte, error) { return os.ReadFile(path + ".link") }
		},
		"open reader": func(path string) func() ([]byte, error) {
			file, err := os.Open(path)
			require.NoError(t, err)
			t.Cleanup(func() { file.Close() })
			return func() ([]byte, error) { return io.ReadAll(file) }
		},
	} {
		path, expected := createFile(t)
		read := retain(path)
		require.NoError(t, RemoveFile(t.Context(), path, 0, func() error { return os.Remove(path) }))
		actual, err := read()
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual), name)
	}
}

func TestRemoveFileKeepsContentsIfUnlinkFails(t *testing.T) {
	path, expected := createFile(t)
	require.ErrorIs(t, RemoveFile(t.Context(), path, 0, func() error { return os.ErrPermission }), os.ErrPermission)
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}
