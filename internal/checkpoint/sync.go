package checkpoint

import (
	"io"

	"github.com/bilmora/genpin/internal/reclaim"
)

// syncBytes bounds the unsynced data of a checkpoint, which a commit log's fsync may have to wait behind.
const syncBytes = 2 << 20

// SyncingWriter syncs its output incrementally, and evicts it from the page cache. The caller syncs once more after the last write.
type SyncingWriter struct {
	Output io.Writer
	// File is where Output ends up. It is nil if that is not a local file.
	File interface {
		Sync() error
		Fd() uintptr
	}
	// ByteCount is the total written.
	ByteCount int64

	syncedByteCount int64
	evictor         reclaim.Evictor
}

func (w *SyncingWriter) Write(data []byte) (int, error) {
	count, err := w.Output.Write(data)
	w.ByteCount += int64(count)
	if err != nil || w.File == nil || w.ByteCount-w.syncedByteCount < syncBytes {
		return count, err
	}
	w.syncedByteCount = w.ByteCount
	err = w.File.Sync()
	w.evictor.Advance(w.File.Fd(), w.ByteCount)
	return count, err
}
