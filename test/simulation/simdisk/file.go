package simdisk

import (
	"errors"
	"io"
	"io/fs"
	"path"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// file is one handle of an inode.
type file struct {
	disk       *Disk
	inode      *inode
	name       string
	isWritable bool
	isClosed   bool
	offset     int64
}

// runLocked calls operate under the disk's mutex, unless the handle is closed.
func (f *file) runLocked(operation string, operate func()) error {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	if f.isClosed {
		return &fs.PathError{Op: operation, Path: f.name, Err: fs.ErrClosed}
	}
	operate()
	return nil
}

func (f *file) Read(buffer []byte) (int, error) {
	count, err := f.ReadAt(buffer, f.offset)
	f.offset += int64(count)
	if count > 0 && errors.Is(err, io.EOF) {
		err = nil
	}
	return count, err
}

func (f *file) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = f.runLocked("read", func() { count = copy(buffer, f.inode.data[min(int(offset), len(f.inode.data)):]) })
	if err == nil && count < len(buffer) {
		err = io.EOF
	}
	return count, err
}

func (f *file) Write(data []byte) (int, error) {
	count, err := f.WriteAt(data, f.offset)
	f.offset += int64(count)
	return count, err
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	if !f.isWritable {
		return 0, &fs.PathError{Op: "write", Path: f.name, Err: syscall.EBADF}
	}
	if err := f.runLocked("write", func() { f.inode.writeAt(data, int(offset)) }); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (f *file) Sync() error {
	if f.disk.BeforeSync != nil {
		f.disk.BeforeSync()
	}
	return f.runLocked("sync", f.inode.sync)
}

func (f *file) SyncData() error { return f.Sync() }

func (*file) SyncTo(int64) (isDurable bool, err error) { return false, nil }

func (*file) Preallocate(_, _ int64) error { return nil }

func (*file) Prefetch(_, _ int64) error { return nil }

func (*file) Fd() uintptr { return vfs.InvalidFd }

func (f *file) Close() error { return f.runLocked("close", func() { f.isClosed = true }) }

func (f *file) Stat() (info vfs.FileInfo, err error) {
	err = f.runLocked("stat", func() {
		info = fileInfo{name: path.Base(f.name), size: int64(len(f.inode.data)), isDirectory: f.inode.isDirectory()}
	})
	return info, err
}

type fileInfo struct {
	name        string
	size        int64
	isDirectory bool
}

func (i fileInfo) Name() string         { return i.name }
func (i fileInfo) Size() int64          { return i.size }
func (i fileInfo) IsDir() bool          { return i.isDirectory }
func (fileInfo) ModTime() time.Time     { return time.Time{} }
func (fileInfo) Sys() any               { return nil }
func (fileInfo) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }

func (i fileInfo) Mode() fs.FileMode {
	if i.isDirectory {
		return fs.ModeDir | 0o700
	}
	return 0o600
}
