package backup

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/bilmora/genpin/internal/reclaim"
)

// A mount or unmount replaces the directory of a file:// location at any time, and a listing says nothing about the new one.

// ErrDirectoryChanged reports that the directory is not the one that PinDirectory has recorded.
var ErrDirectoryChanged = errors.New("a directory of backup_url was created, mounted or unmounted since its listing")

// DirectoryPin is the identity of a directory. PinDirectory replaces the repository's *DirectoryPin only if that has changed.
type DirectoryPin struct{ info fs.FileInfo }

// PinDirectory records the identity of the repository's directory, so that writes in any other fail with
// ErrDirectoryChanged. hasChanged is false if the previous call has recorded the same. A bucket has a constant identity.
func (r *SegmentRepository) PinDirectory(ctx context.Context) (hasChanged bool, _ error) {
	current, err := callLocation(ctx, r.directory, r.statDirectory)
	if err != nil {
		return false, err
	}
	if previous := r.pinnedDirectory.Load(); previous != nil && isSameDirectory(previous.info, current) {
		return false, nil
	}
	r.pinnedDirectory.Store(&DirectoryPin{current})
	return true, nil
}

// GetDirectoryPin returns what PinDirectory has recorded last, or nil.
func (r *SegmentRepository) GetDirectoryPin() *DirectoryPin { return r.pinnedDirectory.Load() }

// removePinnedObject is removeObject, but fails with ErrDirectoryChanged unless pin is nil or the directory is that of pin.
// It removes through the handle that it has checked, so a mount between the two steps changes nothing.
func (r *SegmentRepository) removePinnedObject(ctx context.Context, pin *DirectoryPin, key string) error {
	if pin == nil || r.directory == "" {
		return r.removeObject(ctx, key)
	}
	err := r.runCall(ctx, func() error {
		root, err := os.OpenRoot(filepath.Join(r.directory, r.bucketPrefix+r.prefix))
		if err != nil {
			return err
		}
		defer root.Close()
		if current, err := root.Stat("."); err != nil {
			return err
		} else if !isSameDirectory(pin.info, current) {
			return ErrDirectoryChanged
		}
		name := strings.TrimPrefix(key, r.prefix)
		return reclaim.RemoveFile(filepath.Join(root.Name(), name), func() error { return root.Remove(name) })
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// checkPinnedDirectory returns nil if no directory is pinned.
func (l *location) checkPinnedDirectory() error {
	pinned := l.pinnedDirectory.Load()
	if pinned == nil {
		return nil
	}
	current, err := l.statDirectory()
	if err == nil && !isSameDirectory(pinned.info, current) {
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
