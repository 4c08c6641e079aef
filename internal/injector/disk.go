package injector

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// directory is a path on one file system. The disks of a simulated cluster are not the operating system's.
type directory struct {
	fs   vfs.FS
	path string
}

func (d directory) join(element string) directory {
	return directory{d.fs, filepath.Join(d.path, element)}
}

func (i *Injector) getDataDirectory(name string) directory {
	return directory{i.options.Supervisor.Platform.GetFS(name), i.options.Supervisor.GetDataDirectory(name)}
}

// getOfflineDirectory is getDataDirectory for a change, which needs a node that is down.
func (i *Injector) getOfflineDirectory(name string) (directory, error) {
	if !i.HasExited(name) {
		return directory{}, fmt.Errorf("node %s is running: expected it to be killed or stopped first", name)
	}
	return i.getDataDirectory(name), nil
}

func (i *Injector) getCopyDirectory(name string) directory {
	return directory{vfs.Default, filepath.Join(i.options.Supervisor.GetDirectory(), "disk-copies", name)}
}

// CopyDisk saves a node's data directory as a power loss would leave it. A running node is paused meanwhile.
func (i *Injector) CopyDisk(ctx context.Context, name string) (err error) {
	if i.GetState(name) == Running {
		defer func() { err = errors.Join(err, i.Resume(name)) }()
		if err := i.Pause(ctx, name); err != nil {
			return err
		}
	}
	return replaceDirectory(i.getCopyDirectory(name), i.getDataDirectory(name))
}

// HasDiskCopy reports whether there is a result of CopyDisk.
func (i *Injector) HasDiskCopy(name string) bool {
	_, err := os.Stat(i.getCopyDirectory(name).path)
	return err == nil
}

// RemoveDiskCopy frees the result of CopyDisk, if there is one.
func (i *Injector) RemoveDiskCopy(name string) error {
	return os.RemoveAll(i.getCopyDirectory(name).path)
}

// RestoreDisk replaces subdirectory of a node's data directory, or all of it for "", with that of CopyDisk.
func (i *Injector) RestoreDisk(name, subdirectory string) error {
	data, err := i.getOfflineDirectory(name)
	if err != nil {
		return err
	}
	source := i.getCopyDirectory(name).join(subdirectory)
	if _, err := source.fs.Stat(source.path); err != nil {
		return fmt.Errorf("node %s has no copy of its disk: %w", name, err)
	}
	return replaceDirectory(data.join(subdirectory), source)
}

// EraseDisk removes a node's data directory.
func (i *Injector) EraseDisk(name string) error {
	data, err := i.getOfflineDirectory(name)
	if err != nil {
		return err
	}
	return data.fs.RemoveAll(data.path)
}

// SetDiskAside moves a node's data directory away, as if its file system were not mounted. putBack, which also needs
// the node to be down, replaces whatever is there by then with that directory.
func (i *Injector) SetDiskAside(name string) (putBack func() error, err error) {
	data, err := i.getOfflineDirectory(name)
	if err != nil {
		return nil, err
	}
	asidePath := data.path + ".aside"
	putBack = func() error {
		if err := i.EraseDisk(name); err != nil {
			return err
		}
		return i.getDataDirectory(name).fs.Rename(asidePath, data.path)
	}
	return putBack, errors.Join(data.fs.MkdirAll(data.path, 0o700), data.fs.Rename(data.path, asidePath))
}

// listFiles returns the sorted relative paths of the files and directories below root. A missing root has none.
func listFiles(root directory) (files, directories []string, err error) {
	for pending := []string{""}; len(pending) > 0; pending = pending[1:] {
		names, err := root.fs.List(root.join(pending[0]).path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, nil, err
		}
		slices.Sort(names)
		for _, name := range names {
			path := filepath.Join(pending[0], name)
			info, err := root.fs.Stat(root.join(path).path)
			if err != nil {
				return nil, nil, err
			}
			if info.IsDir() {
				pending = append(pending, path)
				directories = append(directories, path)
			} else {
				files = append(files, path)
			}
		}
	}
	return files, directories, nil
}

func replaceDirectory(destination, source directory) error {
	files, directories, err := listFiles(source)
	if err = errors.Join(err, destination.fs.RemoveAll(destination.path)); err != nil {
		return err
	}
	for _, path := range append(directories, "") {
		if err := destination.fs.MkdirAll(destination.join(path).path, 0o700); err != nil {
			return err
		}
	}
	for _, path := range files {
		input, err := source.fs.Open(source.join(path).path)
		if err != nil {
			return err
		}
		err = writeFile(destination.fs, destination.join(path).path, input)
		if err = errors.Join(err, input.Close()); err != nil {
			return err
		}
	}
	return nil
}

// writeFile replaces the file at path. It does not sync, because the machine stays up.
func writeFile(fileSystem vfs.FS, path string, content io.Reader) error {
	output, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = io.Copy(output, content)
	return errors.Join(err, output.Close())
}
