// Package reclaim returns disk space and page cache to the operating system in small steps, so that neither
// delays the commit logs on the same machine. See journal/disk-interference.md.
package reclaim

import (
	"context"
	"os"
	"time"

	"github.com/bilmora/genpin/internal/wait"
)

// A file system that discards freed blocks makes every fsync wait behind the discards.
const (
	truncateStepBytes   = 4 << 20
	maxTruncateInterval = 100 * time.Millisecond
	// maxBatchDuration makes the rate grow with the backlog, so that removal keeps up with any rate of writes.
	maxBatchDuration = 15 * time.Second
)

// RemoveFile calls unlink, which must durably remove path, and then frees the file's blocks gradually. They are
// freed at once after ctx ends. A file that has another name or is open elsewhere keeps its contents.
// batchBytes is the size of all files that are being removed together, or 0 if this is the only one.
func RemoveFile(ctx context.Context, path string, batchBytes int64, unlink func() error) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return unlink()
	}
	defer file.Close()
	if err := unlink(); err != nil {
		return err
	}
	size := getExclusiveSize(file)
	interval := min(maxBatchDuration/time.Duration(max(batchBytes, size)/truncateStepBytes+1), maxTruncateInterval)
	for size > truncateStepBytes {
		// The blocks are discarded only once the truncation is durable. After a failure, Close frees the rest.
		if size -= truncateStepBytes; file.Truncate(size) != nil || file.Sync() != nil || wait.Sleep(ctx, interval) != nil {
			break
		}
	}
	return nil
}
