// Package reclaim returns disk space and page cache to the operating system in small steps, so that neither
// delays the commit logs on the same machine. See journal/disk-interference.md.
package reclaim

import (
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// A file system that discards freed blocks makes every fsync wait behind the discards.
const (
	truncateStepBytes   = 4 << 20
	maxTruncateInterval = 100 * time.Millisecond
	// The rate is at least the backlog per backlogDuration, so that it keeps up with any rate of writes.
	backlogDuration = 10 * time.Second
)

// The rate is limited for the whole process, because an outbox node trims all of its logs at the same time.
var (
	truncateMutex sync.Mutex
	backlogBytes  atomic.Int64
)

// RemoveFile calls unlink, which must remove path, and frees the file's blocks gradually in the background.
// A file that has another name or is open elsewhere keeps its contents.
func RemoveFile(path string, unlink func() error) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return unlink()
	}
	if err = unlink(); err == nil {
		if size := getExclusiveSize(file); size > truncateStepBytes {
			backlogBytes.Add(size)
			go truncateGradually(file, size)
			return nil
		}
	}
	_ = file.Close() // Nothing was written.
	return err
}

func truncateGradually(file *os.File, size int64) {
	truncateMutex.Lock()
	defer truncateMutex.Unlock()
	defer backlogBytes.Add(-size)
	defer file.Close()
	for remaining := size; remaining > 0; {
		time.Sleep(min(backlogDuration/time.Duration(backlogBytes.Load()/truncateStepBytes), maxTruncateInterval))
		// The blocks are discarded only once the truncation is durable. After a failure, Close frees the rest.
		if remaining = max(remaining-truncateStepBytes, 0); file.Truncate(remaining) != nil || file.Sync() != nil {
			return
		}
	}
}
