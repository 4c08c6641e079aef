// Package simdisk is a file system in memory that knows what a power loss would leave of it.
//
// It promises no more than POSIX does: the contents of a file are durable after its Sync, and the entries of a
// directory after the directory's. Pebble's MemFS has the same model, but copies a whole file in every Sync, and its
// power loss keeps no order between the operations on a directory.
package simdisk

import (
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const capacityBytes = 1 << 40

// Disk implements vfs.FS. It is safe for concurrent use.
type Disk struct {
	// BeforeSync, if set, is called at the start of every Sync, which it may delay. Set it before the first use.
	BeforeSync func()

	// mutex guards every inode.
	mutex sync.Mutex
	root  *inode
}

// New returns an empty disk.
func New() *Disk { return &Disk{root: newDirectory()} }

// Clone returns an independent copy. What is not yet durable here is not durable in the copy.
func (d *Disk) Clone() *Disk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return &Disk{root: d.root.clone(map[*inode]*inode{})}
}

// LosePower returns what the disk holds after a power loss. With a nil random that is only what was durable. Otherwise
// each directory also keeps some of its oldest later changes, and each file some sectors of its later writes.
func (d *Disk) LosePower(random *rand.Rand) *Disk {
	survivor := d.Clone()
	survivor.root.discardUnsynced(random)
	return survivor
}

// SyncAll makes everything durable.
func (d *Disk) SyncAll() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.root.syncTree()
}

// find returns the inode of name, or nil. The caller holds the mutex.
func (d *Disk) find(name string) *inode {
	current := d.root
	for element := range strings.SplitSeq(path.Clean("/"+name), "/") {
		if element != "" && current != nil {
			current = current.entries[element]
		}
	}
	return current
}

// withParent calls operate under the mutex, with the directory that holds name and the name's last element.
func (d *Disk) withParent(operation, name string, operate func(parent *inode, base string) error) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var err error = syscall.ENOENT
	if parent := d.find(path.Dir(path.Clean(name))); parent != nil && parent.isDirectory() {
		err = operate(parent, path.Base(name))
	}
	if err != nil {
		return &fs.PathError{Op: operation, Path: name, Err: err}
	}
	return nil
}

// Create implements vfs.FS.
func (d *Disk) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	created := &inode{}
	err := d.withParent("open", name, func(parent *inode, base string) error {
		parent.changeEntries(map[string]*inode{base: created})
		return nil
	})
	if err != nil {
		return nil, err
	}
	return &file{disk: d, inode: created, name: name, isWritable: true}, nil
}

func (d *Disk) openExisting(name string, isWritable bool) (vfs.File, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	found := d.find(name)
	if found == nil {
		return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.ENOENT}
	}
	return &file{disk: d, inode: found, name: name, isWritable: isWritable}, nil
}

// Open implements vfs.FS.
func (d *Disk) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	return d.openExisting(name, false)
}

// OpenDir implements vfs.FS.
func (d *Disk) OpenDir(name string) (vfs.File, error) { return d.openExisting(name, false) }

// OpenReadWrite implements vfs.FS.
func (d *Disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	if existing, err := d.openExisting(name, true); err == nil {
		return existing, nil
	}
	return d.Create(name, category)
}

// ReuseForWrite implements vfs.FS.
func (d *Disk) ReuseForWrite(oldName, newName string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return d.openExisting(newName, true)
}

// Link implements vfs.FS.
func (d *Disk) Link(oldName, newName string) error {
	return d.withParent("link", newName, func(parent *inode, base string) error {
		linked := d.find(oldName)
		if linked == nil {
			return syscall.ENOENT
		}
		if parent.entries[base] != nil {
			return syscall.EEXIST
		}
		parent.changeEntries(map[string]*inode{base: linked})
		return nil
	})
}

// Rename implements vfs.FS. Within one directory it is atomic, also in a power loss.
func (d *Disk) Rename(oldName, newName string) error {
	return d.withParent("rename", newName, func(parent *inode, base string) error {
		moved, oldParent := d.find(oldName), d.find(path.Dir(path.Clean(oldName)))
		if moved == nil {
			return syscall.ENOENT
		}
		if replaced := parent.entries[base]; replaced != nil && len(replaced.entries) > 0 {
			return syscall.ENOTEMPTY
		}
		change := map[string]*inode{path.Base(oldName): nil}
		if oldParent != parent {
			oldParent.changeEntries(change)
			change = map[string]*inode{}
		}
		change[base] = moved
		parent.changeEntries(change)
		return nil
	})
}

// Remove implements vfs.FS.
func (d *Disk) Remove(name string) error {
	return d.withParent("remove", name, func(parent *inode, base string) error {
		removed := parent.entries[base]
		if removed == nil {
			return syscall.ENOENT
		}
		if len(removed.entries) > 0 {
			return syscall.ENOTEMPTY
		}
		parent.changeEntries(map[string]*inode{base: nil})
		return nil
	})
}

// RemoveAll implements vfs.FS.
func (d *Disk) RemoveAll(name string) error {
	// The only error is that of a missing parent.
	_ = d.withParent("remove", name, func(parent *inode, base string) error {
		parent.changeEntries(map[string]*inode{base: nil})
		return nil
	})
	return nil
}

// MkdirAll implements vfs.FS.
func (d *Disk) MkdirAll(name string, _ fs.FileMode) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	current := d.root
	for _, element := range strings.FieldsFunc(path.Clean("/"+name), func(r rune) bool { return r == '/' }) {
		if current.entries[element] == nil {
			current.changeEntries(map[string]*inode{element: newDirectory()})
		}
		current = current.entries[element]
		if !current.isDirectory() {
			return &fs.PathError{Op: "mkdir", Path: name, Err: syscall.ENOTDIR}
		}
	}
	return nil
}

// Lock implements vfs.FS. It excludes nobody, because each process has its own Disk.
func (d *Disk) Lock(name string) (io.Closer, error) {
	return d.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
}

// List implements vfs.FS. The names are sorted.
func (d *Disk) List(name string) ([]string, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	directory := d.find(name)
	if directory == nil {
		return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.ENOENT}
	}
	if !directory.isDirectory() {
		return nil, &fs.PathError{Op: "readdirent", Path: name, Err: syscall.ENOTDIR}
	}
	return slices.Sorted(maps.Keys(directory.entries)), nil
}

// Stat implements vfs.FS.
func (d *Disk) Stat(name string) (vfs.FileInfo, error) {
	opened, err := d.Open(name)
	if err != nil {
		return nil, err
	}
	return opened.Stat()
}

// GetDiskUsage implements vfs.FS. The disk never fills by itself.
func (*Disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: capacityBytes, AvailBytes: capacityBytes}, nil
}

// PathBase implements vfs.FS.
func (*Disk) PathBase(name string) string { return path.Base(name) }

// PathJoin implements vfs.FS.
func (*Disk) PathJoin(elements ...string) string { return path.Join(elements...) }

// PathDir implements vfs.FS.
func (*Disk) PathDir(name string) string { return path.Dir(name) }

// Unwrap implements vfs.FS.
func (*Disk) Unwrap() vfs.FS { return nil }
