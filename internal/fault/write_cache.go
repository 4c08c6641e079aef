package fault

import (
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// writebackThreshold bounds the unsynced bytes of one file. The kernel, too, writes pages back without being asked.
const writebackThreshold = 64 << 20

// writeCache holds the unsynced writes of one file, for all of its handles.
type writeCache struct {
	mutex sync.RWMutex
	// extents are in the order of writing; a later one overrides an earlier one.
	extents   []extent
	byteCount int
	end       int64
	// writer is the underlying handle through which extents are flushed; nil if there are none.
	// If its owner has closed it, it stays open until then.
	writer         vfs.File
	isWriterClosed bool
}

type extent struct {
	offset int64
	data   []byte
}

type resizedFileInfo struct {
	vfs.FileInfo
	size int64
}

func (r resizedFileInfo) Size() int64 { return r.size }

func (c *writeCache) writeAt(handle vfs.File, data []byte, offset int64) error {
	if len(data) == 0 {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.writer == nil {
		c.writer = handle
	}
	if last := len(c.extents) - 1; last >= 0 && c.extents[last].offset+int64(len(c.extents[last].data)) == offset {
		c.extents[last].data = append(c.extents[last].data, data...)
	} else {
		c.extents = append(c.extents, extent{offset: offset, data: slices.Clone(data)})
	}
	c.end = max(c.end, offset+int64(len(data)))
	c.byteCount += len(data)
	if c.byteCount > writebackThreshold {
		return c.flushLocked()
	}
	return nil
}

func (c *writeCache) readAt(handle vfs.File, buffer []byte, offset int64) (int, error) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	count, err := handle.ReadAt(buffer, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return count, err
	}
	end := offset + int64(len(buffer))
	if cachedCount := int(min(c.end, end) - offset); cachedCount > count {
		clear(buffer[count:cachedCount])
		count = cachedCount
	}
	for _, extent := range c.extents {
		if start := max(extent.offset, offset); start < min(end, extent.offset+int64(len(extent.data))) {
			copy(buffer[start-offset:], extent.data[start-extent.offset:])
		}
	}
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

func (c *writeCache) getFileInfo(stat func() (vfs.FileInfo, error)) (vfs.FileInfo, error) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	info, err := stat()
	if err != nil {
		return nil, err
	}
	return resizedFileInfo{FileInfo: info, size: max(info.Size(), c.end)}, nil
}

func (c *writeCache) closeHandle(handle vfs.File) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.writer == handle {
		c.isWriterClosed = true
		return nil
	}
	return handle.Close()
}

func (c *writeCache) flush() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.flushLocked()
}

func (c *writeCache) flushLocked() (err error) {
	for _, extent := range c.extents {
		if _, err := c.writer.WriteAt(extent.data, extent.offset); err != nil {
			return err
		}
	}
	if c.isWriterClosed {
		err = c.writer.Close()
	}
	c.extents, c.byteCount, c.end, c.writer, c.isWriterClosed = nil, 0, 0, nil, false
	return err
}
