// Package reclaim returns disk space and page cache to the operating system in small steps, so that neither
// delays the commit logs on the same machine. See journal/disk-interference.md.
package reclaim

import (
	"os"
	"path/filepath"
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

// pendingFiles has each *os.File whose blocks are not yet freed as a key.
var pendingFiles sync.Map

// FreeRemovedFiles frees at once the remaining blocks of the files that RemoveFile has removed from directory.
func FreeRemovedFiles(directory string) {
	for key := range pendingFiles.Range {
		if file := key.(*os.File); filepath.Dir(file.Name()) == filepath.Clean(directory) {
			// Close alone would free nothing until a running Sync returns. It makes the next step of truncateGradually fail.
			_ = file.Truncate(0)
			_ = file.Close()
		}
	}
}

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
			pendingFiles.Store(file, nil)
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
	defer pendingFiles.Delete(file)
	defer file.Close()
	for remaining := size; remaining > 0; {
		time.Sleep(min(backlogDuration/time.Duration(backlogBytes.Load()/truncateStepBytes), maxTruncateInterval))
		// The blocks are discarded only once the truncation is durable. After a failure, Close frees the rest.
		if remaining = max(remaining-truncateStepBytes, 0); file.Truncate(remaining) != nil || file.Sync() != nil {
			return
		}
	}
}
