package backup

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/bilmora/genpin/internal/wal"
)

// CopyOwner gives the objects of cluster targetID the user and group of the directory of cluster sourceID, because only their
// owner can read them. It does nothing unless bucketURL is a directory and the source belongs to another user than the caller.
func CopyOwner(ctx context.Context, bucketURL, sourceID, targetID string) error {
	objects, err := openPrefix(ctx, bucketURL, "")
	if err != nil {
		return err
	}
	defer objects.Close()
	if objects.directory == "" {
		return nil
	}
	return objects.runCall(ctx, func() error {
		source, err := os.Stat(objects.getPath(sourceID))
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		owner := source.Sys().(*syscall.Stat_t)
		if int(owner.Uid) == os.Geteuid() {
			return nil
		}
		target := objects.getPath(targetID)
		if err := changeTreeOwner(target, owner); err != nil {
			return err
		}
		return wal.SyncDirectory(objects.fs, target)
	})
}

// changeTreeOwner changes directory last, so that the new owner can neither use nor alter a partly changed tree.
// It follows no symbolic link out of the parent of directory, which that user may be able to write.
func changeTreeOwner(directory string, owner *syscall.Stat_t) error {
	root, err := os.OpenRoot(filepath.Dir(directory))
	if err != nil {
		return err
	}
	defer root.Close()
	var paths []string
	err = fs.WalkDir(root.FS(), filepath.Base(directory), func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		info, err := entry.Info()
		if err == nil && info.Sys().(*syscall.Stat_t).Uid != owner.Uid {
			paths = append(paths, path)
		}
		return err
	})
	if err != nil {
		return err
	}
	for _, path := range slices.Backward(paths) {
		if err := root.Lchown(path, int(owner.Uid), int(owner.Gid)); err != nil {
			return err
		}
	}
	return nil
}
