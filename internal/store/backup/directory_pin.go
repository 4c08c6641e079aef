package backup

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// A mount or unmount replaces the directory of a file:// location at any time, and a listing says nothing about the new one.

// ErrDirectoryChanged reports that the directory is not the one that PinDirectory has recorded.
var ErrDirectoryChanged = errors.New("a directory of backup_url was created, mounted or unmounted since its listing")

// PinDirectory records the identity of the repository's directory, so that writes and removals in any other fail with
// ErrDirectoryChanged. hasChanged is false if the previous call has recorded the same. A bucket has a constant identity.
func (r *SegmentRepository) PinDirectory(ctx context.Context) (hasChanged bool, _ error) {
	current, err := callLocation(ctx, r.directory, r.statDirectory)
	if err != nil {
		return false, err
	}
	previous := r.pinnedDirectory.Swap(&current)
	return previous == nil || !isSameDirectory(*previous, current), nil
}

// checkPinnedDirectory returns nil if no directory is pinned.
func (l *location) checkPinnedDirectory() error {
	pinned := l.pinnedDirectory.Load()
	if pinned == nil {
		return nil
	}
	current, err := l.statDirectory()
	if err == nil && !isSameDirectory(*pinned, current) {
		return ErrDirectoryChanged
	}
	return err
}

// statDirectory returns a nil FileInfo for a bucket, and for a directory that does not exist.
func (l *location) statDirectory() (info fs.FileInfo, err error) {
	if l.directory != "" {
		info, err = os.Stat(filepath.Join(l.directory, l.bucketPrefix+l.prefix))
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return info, err
}

func isSameDirectory(a, b fs.FileInfo) bool { return a == nil && b == nil || os.SameFile(a, b) }
