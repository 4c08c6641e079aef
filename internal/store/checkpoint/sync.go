package checkpoint

import "io"

// syncBytes bounds the unsynced data of a checkpoint, which a commit log's fsync may have to wait behind.
const syncBytes = 2 << 20

// SyncingWriter syncs its output incrementally. The caller syncs once more after the last write.
type SyncingWriter struct {
	Output io.Writer
	Sync   func() error
	// ByteCount is the total written.
	ByteCount int64

	syncedByteCount int64
}

func (w *SyncingWriter) Write(data []byte) (int, error) {
	count, err := w.Output.Write(data)
	w.ByteCount += int64(count)
	if err != nil || w.ByteCount-w.syncedByteCount < syncBytes {
		return count, err
	}
	w.syncedByteCount = w.ByteCount
	return count, w.Sync()
}
