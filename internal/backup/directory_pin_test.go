package backup

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPinnedRepositoryChangesNoOtherDirectory(t *testing.T) {
	ctx, link, mountPoint, volume := t.Context(), filepath.Join(t.TempDir(), "backups"), t.TempDir(), t.TempDir()
	replaceLink := func(target string) {
		require.NoError(t, os.Symlink(target, link+".new"))
		require.NoError(t, os.Rename(link+".new", link))
	}
	replaceLink(volume)
	repository, err := OpenSegments(ctx, "file://"+link, "test", 0, 1)
	require.NoError(t, err)
	defer repository.Close()
	first, second := Segment{Through: 1}, Segment{After: 1, Through: 2}
	require.NoError(t, repository.WriteSegment(ctx, first, nil))
	replaceLink(mountPoint)
	require.NoError(t, repository.WriteSegment(ctx, first, nil))
	requirePinResult := func(expected bool) {
		hasChanged, err := repository.PinDirectory(ctx)
		require.NoError(t, err)
		require.Equal(t, expected, hasChanged)
	}
	requirePinResult(true)
	requirePinResult(false)

	require.Error(t, repository.writeObject(ctx, repository.prefix+second.String(), parallelUpload, func(io.Writer) error {
		replaceLink(volume)
		return nil
	}))
	require.ErrorIs(t, repository.WriteSegment(ctx, second, nil), ErrDirectoryChanged)
	pin := repository.GetDirectoryPin()
	require.ErrorIs(t, repository.RemoveSegments(ctx, pin, 2, 1), ErrDirectoryChanged)
	requirePinResult(true)
	require.ErrorIs(t, repository.RemoveSegments(ctx, pin, 2, 1), ErrDirectoryChanged)
	segments, err := repository.ListSegments(ctx)
	require.NoError(t, err)
	require.Equal(t, Segments{first}, segments)

	require.NoError(t, repository.WriteSegment(ctx, second, nil))
	require.NoError(t, repository.RemoveSegments(ctx, repository.GetDirectoryPin(), 2, 1))
	segments, err = repository.ListSegments(ctx)
	require.NoError(t, err)
	require.Equal(t, Segments{second}, segments)
}
