package fault

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FS keeps unsynced file contents in process memory, so that killing the process loses them as a power failure
// would. It also injects the full disk and the stalled fsync. Directory operations take effect at once.
type FS struct {
	vfs.FS
	injector *Injector

	mutex sync.Mutex
	// caches has an entry for each existing file that was opened, by cleaned path.
	caches map[string]*writeCache
}

// NewFS wraps base. The injector must be enabled.
func NewFS(base vfs.FS, injector *Injector) *FS {
	return &FS{FS: base, injector: injector, caches: map[string]*writeCache{}}
}

// Flush writes all unsynced contents to the underlying file system, as the kernel does after a clean exit.
func (f *FS) Flush() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var errs []error
	for _, cache := range f.caches {
		errs = append(errs, cache.flush())
	}
	return errors.Join(errs...)
}

func (f *FS) checkSpace(operation, name string) error {
	if isFull, _ := f.injector.check(func(s *settings) bool { return s.isDiskFull }); isFull {
		return &fs.PathError{Op: operation, Path: name, Err: syscall.ENOSPC}
	}
	return nil
}

// openFile runs open under the mutex, so that the handle and its cache belong to the same file.
func (f *FS) openFile(name string, isWritable bool, open func() (vfs.File, error)) (vfs.File, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	base, err := open()
	if err != nil {
		return nil, err
	}
	name = filepath.Clean(name)
	if f.caches[name] == nil {
		f.caches[name] = &writeCache{}
	}
	return &cachedFile{File: base, fileSystem: f, name: name, cache: f.caches[name], isWritable: isWritable}, nil
}

// takeCaches removes and returns the caches of name and of the files below it, keyed by the rest of their path.
func (f *FS) takeCaches(name string) map[string]*writeCache {
	name = filepath.Clean(name)
	taken := map[string]*writeCache{}
	maps.DeleteFunc(f.caches, func(path string, cache *writeCache) bool {
		rest, isBelow := strings.CutPrefix(path, name)
		if !isBelow || rest != "" && rest[0] != filepath.Separator {
			return false
		}
		taken[rest] = cache
		return true
	})
	return taken
}

// dropCaches follows the removal of name. Flushing keeps the contents readable through handles that are still open.
func (f *FS) dropCaches(name string) error {
	var errs []error
	for _, cache := range f.takeCaches(name) {
		errs = append(errs, cache.flush())
	}
	return errors.Join(errs...)
}

// moveCaches follows a rename.
func (f *FS) moveCaches(oldName, newName string) error {
	moved := f.takeCaches(oldName)
	err := f.dropCaches(newName)
	for rest, cache := range moved {
		f.caches[filepath.Clean(newName)+rest] = cache
	}
	return err
}

// Create implements vfs.FS.
func (f *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.checkSpace("create", name); err != nil {
		return nil, err
	}
	return f.openFile(name, true, func() (vfs.File, error) {
		if err := f.dropCaches(name); err != nil {
			return nil, err
		}
		return f.FS.Create(name, category)
	})
}

// Open implements vfs.FS.
func (f *FS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(name, false, func() (vfs.File, error) { return f.FS.Open(name, options...) })
}

// OpenDir implements vfs.FS.
func (f *FS) OpenDir(name string) (vfs.File, error) {
	return f.openFile(name, false, func() (vfs.File, error) { return f.FS.OpenDir(name) })
}

// OpenReadWrite implements vfs.FS.
func (f *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(name, true, func() (vfs.File, error) { return f.FS.OpenReadWrite(name, category, options...) })
}

// ReuseForWrite implements vfs.FS.
func (f *FS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return f.OpenReadWrite(newName, category)
}

// changeNames runs a directory operation and then, if it succeeded, updates the caches.
func (f *FS) changeNames(operation, updateCaches func() error) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := operation(); err != nil {
		return err
	}
	return updateCaches()
}

// Rename implements vfs.FS.
func (f *FS) Rename(oldName, newName string) error {
	return f.changeNames(func() error { return f.FS.Rename(oldName, newName) }, func() error { return f.moveCaches(oldName, newName) })
}

// Link implements vfs.FS.
func (f *FS) Link(oldName, newName string) error {
	return f.changeNames(func() error { return f.FS.Link(oldName, newName) }, func() error {
		if cache := f.caches[filepath.Clean(oldName)]; cache != nil {
			f.caches[filepath.Clean(newName)] = cache
		}
		return nil
	})
}

// Remove implements vfs.FS.
func (f *FS) Remove(name string) error {
	return f.changeNames(func() error { return f.FS.Remove(name) }, func() error { return f.dropCaches(name) })
}

// RemoveAll implements vfs.FS.
func (f *FS) RemoveAll(name string) error {
	return f.changeNames(func() error { return f.FS.RemoveAll(name) }, func() error { return f.dropCaches(name) })
}

// Stat implements vfs.FS.
func (f *FS) Stat(name string) (vfs.FileInfo, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	stat := func() (vfs.FileInfo, error) { return f.FS.Stat(name) }
	if cache := f.caches[filepath.Clean(name)]; cache != nil {
		return cache.getFileInfo(stat)
	}
	return stat()
}

// GetDiskUsage implements vfs.FS.
func (f *FS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := f.FS.GetDiskUsage(path)
	if f.checkSpace("statfs", path) != nil {
		total := max(usage.TotalBytes, 1)
		return vfs.DiskUsage{TotalBytes: total, UsedBytes: total}, nil
	}
	if isNearlyFull, _ := f.injector.check(func(s *settings) bool { return s.isDiskNearlyFull }); isNearlyFull {
		usage.AvailBytes = min(usage.TotalBytes/20, 1<<30)
		usage.UsedBytes = usage.TotalBytes - usage.AvailBytes
	}
	return usage, err
}

// Unwrap implements vfs.FS.
func (f *FS) Unwrap() vfs.FS { return f.FS }

// cachedFile is one handle of a file. Sequential reads and writes share its offset, as they do in the kernel.
type cachedFile struct {
	vfs.File
	fileSystem *FS
	name       string
	cache      *writeCache
	isWritable bool
	offset     int64
}

func (c *cachedFile) Read(buffer []byte) (int, error) {
	count, err := c.ReadAt(buffer, c.offset)
	c.offset += int64(count)
	if count > 0 && errors.Is(err, io.EOF) {
		err = nil
	}
	return count, err
}

func (c *cachedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return c.cache.readAt(c.File, buffer, offset)
}

func (c *cachedFile) Write(data []byte) (int, error) {
	count, err := c.WriteAt(data, c.offset)
	c.offset += int64(count)
	return count, err
}

func (c *cachedFile) WriteAt(data []byte, offset int64) (int, error) {
	if !c.isWritable {
		return 0, &fs.PathError{Op: "write", Path: c.name, Err: syscall.EBADF}
	}
	if err := c.fileSystem.checkSpace("write", c.name); err != nil {
		return 0, err
	}
	if err := c.cache.writeAt(c.File, data, offset); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (c *cachedFile) Preallocate(offset, length int64) error {
	if err := c.fileSystem.checkSpace("preallocate", c.name); err != nil {
		return err
	}
	return c.File.Preallocate(offset, length)
}

func (c *cachedFile) Stat() (vfs.FileInfo, error) { return c.cache.getFileInfo(c.File.Stat) }

func (c *cachedFile) Sync() error { return c.flushAndSync(c.File.Sync) }

func (c *cachedFile) SyncData() error { return c.flushAndSync(c.File.SyncData) }

// SyncTo promises no durability when it returns false, so the contents stay in memory.
func (c *cachedFile) SyncTo(int64) (bool, error) { return false, nil }

// Fd hides the descriptor, through which a caller would bypass the cache.
func (c *cachedFile) Fd() uintptr { return vfs.InvalidFd }

func (c *cachedFile) Close() error { return c.cache.closeHandle(c.File) }

func (c *cachedFile) flushAndSync(sync func() error) error {
	c.fileSystem.injector.waitWhile(nil, func(s *settings) bool { return s.isSyncStalled })
	if err := c.cache.flush(); err != nil {
		return err
	}
	return sync()
}
