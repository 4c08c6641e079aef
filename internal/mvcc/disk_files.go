package mvcc

import (
	"context"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/bilmora/genpin/internal/blockio"
)

// segmentFile is an open file of a segment.
type segmentFile struct {
	vfs.File
	// referenceCount counts the fileCache or the writer, and the reads in progress. The file is closed when it reaches 0.
	referenceCount atomic.Int32
}

// newSegmentFile returns file with one reference.
func newSegmentFile(file vfs.File) *segmentFile {
	blockio.BypassPageCache(file)
	opened := &segmentFile{File: file}
	opened.referenceCount.Store(1)
	return opened
}

// acquire reports whether the file is open, and if so keeps it open until release.
func (f *segmentFile) acquire() bool {
	for count := f.referenceCount.Load(); count > 0; count = f.referenceCount.Load() {
		if f.referenceCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
	return false
}

func (f *segmentFile) release() {
	if f.referenceCount.Add(-1) == 0 {
		_ = f.Close() // Its contents are synced or abandoned.
	}
}

// fileCache has the files of the most recently read segments. A host can have more segments than descriptors.
type fileCache = lru.Cache[*segment, *segmentFile]

// getDescriptorBudget returns half of the process's limit. A DiskPool gives half of that to its fileCache and a quarter to
// the files that are being read. The rest is for the io_uring of each concurrent read, which has at least one such file.
func getDescriptorBudget() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for invalid arguments.
	return int(min(max(limit.Cur/2, 4), 1<<21))
}

func newFileCache(fileCount int) *fileCache {
	cache, _ := lru.NewWithEvict(fileCount, func(_ *segment, file *segmentFile) { file.release() })
	return cache
}

// acquireFilePermit waits only if heldCount, the number of permits that the caller holds, is 0. That prevents a deadlock.
func (p *DiskPool) acquireFilePermit(heldCount int) (isAcquired bool) {
	if heldCount > 0 {
		return p.filePermits.TryAcquire(1)
	}
	return p.filePermits.Acquire(context.Background(), 1) == nil
}

// acquireFile returns the file of s, which the caller must release, or nil if s has left the view. It records damage.
func (e *DiskEngine) acquireFile(s *segment) (*segmentFile, error) {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	if s.isClosed {
		return nil, nil
	}
	if file, isCached := e.pool.files.Get(s); isCached && file.acquire() {
		return file, nil
	}
	opened, err := e.fs.Open(e.getSegmentPath(s.number))
	if isDamage(err) {
		return nil, e.recordDamage(s.number, err.Error())
	}
	if err != nil {
		return nil, err
	}
	file := newSegmentFile(opened)
	file.acquire()
	e.pool.files.Add(s, file)
	return file, nil
}

// closeSegment must precede the removal of the file of s, which a read would otherwise take for damage.
func (e *DiskEngine) closeSegment(s *segment) {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	s.isClosed = true
	e.pool.files.Remove(s)
}
