// Package blockio reads many parts of files at once, past the page cache.
//
// A Reader uses io_uring where the kernel allows it: one system call starts all reads, and the goroutine waits in the
// runtime's network poller, so it occupies neither a thread nor a processor. Elsewhere it calls pread on several goroutines.
package blockio

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// Alignment divides the offset, the length and the address of every transfer with a file that bypasses the page cache.
	Alignment = 4096
	// maxRingCount bounds the calls of ReadAll that use io_uring at a time. Further ones use pread.
	maxRingCount = 256
	// maxPreadCount bounds the concurrent pread calls of one ReadAll.
	maxPreadCount = 16
)

// Request is the read of a whole aligned Buffer from an aligned Offset.
type Request struct {
	File   vfs.File
	Offset int64
	Buffer []byte
	// Err is the result. It is io.EOF if the file ends before the buffer is full.
	Err error

	isComplete bool
}

// Reader is safe for concurrent use.
type Reader struct {
	mutex     sync.Mutex
	idleRings []*ring
	// ringCount includes those in use. It is maxRingCount if the kernel refuses io_uring.
	ringCount int
	hasRings  bool
}

// NewReader returns a Reader, which the caller must close.
func NewReader() *Reader {
	r := &Reader{}
	if first := r.acquireRing(); first != nil {
		r.hasRings = true
		r.releaseRing(first)
	}
	return r
}

// UsesIOURing reports whether the kernel allows io_uring.
func (r *Reader) UsesIOURing() bool { return r.hasRings }

// acquireRing returns nil if no ring is available.
func (r *Reader) acquireRing() *ring {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if last := len(r.idleRings) - 1; last >= 0 {
		idle := r.idleRings[last]
		r.idleRings = r.idleRings[:last]
		return idle
	}
	if r.ringCount == maxRingCount {
		return nil
	}
	created, err := newRing()
	if err != nil {
		r.ringCount = maxRingCount
		return nil
	}
	r.ringCount++
	return created
}

func (r *Reader) releaseRing(released *ring) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.idleRings = append(r.idleRings, released)
}

// ReadAll performs requests concurrently, and sets the Err of each. Their files must belong to one file system.
// At most maxBytes are in flight, but at least one request. That bounds what the reads of other calls wait behind.
func (r *Reader) ReadAll(requests []Request, maxBytes int) {
	if len(requests) > 0 && requests[0].File.Fd() != vfs.InvalidFd {
		if acquired := r.acquireRing(); acquired != nil {
			acquired.readAll(requests, computeDepth(requests, maxBytes))
			r.releaseRing(acquired)
		}
	}
	// A read that has failed in the ring is repeated, so that its error has the usual form.
	var remaining []*Request
	for index := range requests {
		if !requests[index].isComplete {
			remaining = append(remaining, &requests[index])
		}
	}
	if len(remaining) > 0 {
		preadAll(remaining, computeDepth(requests, maxBytes))
	}
}

// computeDepth returns how many requests of the mean size have maxBytes, but at least 1.
func computeDepth(requests []Request, maxBytes int) int {
	totalBytes := 0
	for index := range requests {
		totalBytes += len(requests[index].Buffer)
	}
	return max(maxBytes*len(requests)/max(totalBytes, 1), 1)
}

func preadAll(requests []*Request, depth int) {
	var startedCount atomic.Int64
	readRemaining := func() {
		for index := startedCount.Add(1) - 1; index < int64(len(requests)); index = startedCount.Add(1) - 1 {
			request := requests[index]
			count, err := request.File.ReadAt(request.Buffer, request.Offset)
			if count < len(request.Buffer) {
				request.Err = err
			}
		}
	}
	var reading sync.WaitGroup
	for range min(len(requests), depth, maxPreadCount) - 1 {
		reading.Go(readRemaining)
	}
	readRemaining()
	reading.Wait()
}

// Close must follow the last ReadAll.
func (r *Reader) Close() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, idle := range r.idleRings {
		idle.close()
	}
	r.idleRings = nil
}
