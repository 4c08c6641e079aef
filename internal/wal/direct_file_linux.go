package wal

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/bilmora/genpin/internal/blockio"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	blockBytes = blockio.Alignment
	// windowBytes is the largest write to the device. A small record and the zeros after it always fit.
	windowBytes = 4 << 20
	// retainedBytes of the written data stay in memory, because a sync marker can lie in two blocks.
	retainedBytes = 2 * blockBytes
	// A file that has not been flushed for one whole writebackInterval is flushed, so that its sync marker survives a kill.
	writebackInterval = 500 * time.Millisecond
)

var windowPool = sync.Pool{New: func() any { return (*[windowBytes]byte)(blockio.AllocateBuffer(windowBytes)) }}

// NewDirectFS returns base, which must be that of the operating system, with segments that are written past the page
// cache. A Sync then allocates no pages, and waits for the device less often (journal/cost-of-a-generation.md).
func NewDirectFS(base vfs.FS) vfs.FS { return directFS{base} }

type directFS struct{ vfs.FS }

// OpenReadWrite implements vfs.FS.
func (d directFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category, options...)
	if err != nil || category != segmentCategory {
		return file, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	blockio.BypassPageCache(file)
	window := windowPool.Get().(*[windowBytes]byte)
	return &directFile{File: file, name: name, descriptor: file.Fd(), window: window[:0], zeroOffset: info.Size()}, nil
}

// Unwrap implements vfs.FS.
func (d directFS) Unwrap() vfs.FS { return d.FS }

// directFile is the only writer of a file. It supports WriteAt at any offset, SyncData and Close, and is fast for appends.
//
// Written bytes stay in a window of whole blocks until a flush, which makes them durable. So the end of the process can
// lose what was not synced, as a power loss can. The file's length becomes a multiple of blockBytes.
type directFile struct {
	vfs.File
	name       string
	descriptor uintptr

	mutex wait.Mutex
	// window has the contents from windowOffset on. It is nil after Close.
	window       []byte
	windowOffset int64
	// The blocks window[dirtyStart:dirtyEnd] differ from those on the disk. dirtyEnd is 0 if none does.
	dirtyStart, dirtyEnd int
	// The disk has only zeros, or nothing, from zeroOffset on.
	zeroOffset int64
	// flushErr is the first error of a flush. The dirty blocks were discarded, so every later SyncData returns it.
	flushErr error
	// writebackTimer is nil unless it runs. hasFlushed is set by a flush, and cleared by the timer.
	writebackTimer *time.Timer
	hasFlushed     bool
}

func alignDown(offset int64) int64 { return offset &^ (blockBytes - 1) }

// WriteAt implements vfs.File.
func (f *directFile) WriteAt(data []byte, offset int64) (count int, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.window == nil {
		return 0, fs.ErrClosed
	}
	for count < len(data) {
		written, err := f.writePrefix(data[count:], offset+int64(count))
		count += written
		if err != nil {
			return count, err
		}
	}
	if f.writebackTimer == nil {
		f.writebackTimer = time.AfterFunc(writebackInterval, f.writeBack)
	}
	return count, nil
}

// writePrefix copies as much of data as fits into a window that contains offset.
func (f *directFile) writePrefix(data []byte, offset int64) (count int, err error) {
	if !f.canHold(offset) {
		if err := f.flush(); err != nil {
			return 0, err
		}
	}
	if !f.canHold(offset) {
		f.window = f.window[:0]
		f.windowOffset = alignDown(offset)
	}
	start := int(offset - f.windowOffset)
	end := min(start+len(data), windowBytes)
	if err := f.extendWindow(blockio.AlignUp(end)); err != nil {
		return 0, err
	}
	if f.dirtyEnd == 0 || start < f.dirtyStart {
		f.dirtyStart = int(alignDown(int64(start)))
	}
	f.dirtyEnd = max(f.dirtyEnd, blockio.AlignUp(end))
	return copy(f.window[start:end], data), nil
}

func (f *directFile) canHold(offset int64) bool {
	return offset >= f.windowOffset && offset < f.windowOffset+windowBytes
}

// extendWindow appends the contents of the disk until the window has length bytes.
func (f *directFile) extendWindow(length int) error {
	if length <= len(f.window) {
		return nil
	}
	added := f.window[len(f.window):length]
	if offset := f.windowOffset + int64(len(f.window)); offset < f.zeroOffset {
		// Only the end of the file makes this read short.
		count, err := unix.Pread(int(f.descriptor), added, offset)
		if err != nil {
			return &fs.PathError{Op: "read", Path: f.name, Err: err}
		}
		added = added[count:]
	}
	clear(added)
	f.window = f.window[:length]
	return nil
}

// flush makes the dirty blocks durable, and shrinks the window to the blocks that the next append can change.
func (f *directFile) flush() error {
	if f.dirtyEnd == 0 {
		return nil
	}
	dirty := f.window[f.dirtyStart:f.dirtyEnd]
	dirtyOffset := f.windowOffset + int64(f.dirtyStart)
	f.dirtyEnd = 0
	f.hasFlushed = true
	if dataBytes := len(trimZeroBlocks(dirty)); dataBytes > 0 {
		f.zeroOffset = max(f.zeroOffset, dirtyOffset+int64(dataBytes))
	}
	if err := writeDurably(f.descriptor, dirty, dirtyOffset); err != nil {
		err = &fs.PathError{Op: "write", Path: f.name, Err: err}
		f.flushErr = cmp.Or(f.flushErr, err)
		f.window = f.window[:0]
		return err
	}
	retainedEnd := int(min(max(alignDown(f.zeroOffset)-f.windowOffset, 0), int64(len(f.window))))
	retainedStart := max(retainedEnd-retainedBytes, 0)
	f.window = append(f.window[:0], f.window[retainedStart:retainedEnd]...)
	f.windowOffset += int64(retainedStart)
	return nil
}

// trimZeroBlocks returns blocks without those at its end that hold only zeros.
func trimZeroBlocks(blocks []byte) []byte {
	for bytes.HasSuffix(blocks, zeros[:blockBytes]) {
		blocks = blocks[:len(blocks)-blockBytes]
	}
	return blocks
}

func (f *directFile) writeBack() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.hasFlushed && f.dirtyEnd != 0 {
		f.hasFlushed = false
		f.writebackTimer.Reset(writebackInterval)
		return
	}
	f.writebackTimer = nil
	_ = f.flush() // The next SyncData returns the error.
}

// SyncData implements vfs.File.
func (f *directFile) SyncData() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return cmp.Or(f.flush(), f.flushErr)
}

// Close implements vfs.File. It flushes the file.
func (f *directFile) Close() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.window == nil {
		return fs.ErrClosed
	}
	err := f.flush()
	windowPool.Put((*[windowBytes]byte)(f.window[:windowBytes]))
	f.window = nil
	return errors.Join(err, f.File.Close())
}
