package reclaim

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func createFile(t *testing.T) (path string, contents []byte) {
	t.Helper()
	path, contents = filepath.Join(t.TempDir(), "file"), bytes.Repeat([]byte{7}, 2*truncateStepBytes+1)
	require.NoError(t, os.WriteFile(path, contents, 0o600))
	return path, contents
}

func waitForEmptyBacklog(t *testing.T) {
	t.Helper()
	require.Eventually(t, func() bool { return backlogBytes.Load() == 0 }, time.Minute, time.Millisecond)
}

func TestRemoveFileFreesBlocksInTheBackground(t *testing.T) {
	path, contents := createFile(t)
	// An O_PATH descriptor shows the size without counting as an open file.
	descriptor, err := unix.Open(path, unix.O_PATH, 0)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	getSize := func() int {
		var status unix.Stat_t
		require.NoError(t, unix.Fstat(descriptor, &status))
		return int(status.Size)
	}
	truncateMutex.Lock()
	err = RemoveFile(path, func() error { return os.Remove(path) })
	sizeAfterUnlink := getSize()
	truncateMutex.Unlock()
	require.NoError(t, err)
	require.NoFileExists(t, path)
	require.Equal(t, len(contents), sizeAfterUnlink)
	waitForEmptyBacklog(t)
	require.Zero(t, getSize())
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
		require.NoError(t, RemoveFile(path, func() error { return os.Remove(path) }))
		waitForEmptyBacklog(t)
		actual, err := read()
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual), name)
	}
}

func TestRemoveFileKeepsContentsIfUnlinkFails(t *testing.T) {
	path, expected := createFile(t)
	require.ErrorIs(t, RemoveFile(path, func() error { return os.ErrPermission }), os.ErrPermission)
	waitForEmptyBacklog(t)
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}
