package gateway

import (
	"sync"

	"github.com/bilmora/genpin/internal/gateway/admission"
	"github.com/bilmora/genpin/internal/limits"
)

// largeWorkLock confines the computation for large reads to one processor. Go's scheduler has no priorities, and polls
// the network only every 10 ms while all processors are busy. See journal/client-isolation.md.
type largeWorkLock struct {
	sync.Mutex
	processor *secondProcessor
	// queue is held by the one call of runWork that waits for Mutex or has it. So the steps of the large loop get every
	// second turn, however many requests and results wait.
	queue sync.Mutex

	// undecodedQuota covers the large requests that wait to be decoded.
	quotaMutex     sync.Mutex
	undecodedQuota admission.Quota
}

// runWork calls work, which processes byteCount bytes of one read and must not block.
func (l *largeWorkLock) runWork(byteCount int, work func()) {
	if byteCount > limits.MaxReadWorkBytes {
		l.processor.request()
		l.queue.Lock()
		defer l.queue.Unlock()
		l.Lock()
		defer l.Unlock()
	}
	work()
}

// tryAdmitRequest reports whether a request of byteCount bytes may wait to be decoded. If so, releaseRequest must follow.
func (l *largeWorkLock) tryAdmitRequest(share *admission.Share, byteCount int) bool {
	l.quotaMutex.Lock()
	defer l.quotaMutex.Unlock()
	l.undecodedQuota.Limit = limits.MaxQueuedReadBytes
	hasRoom := l.undecodedQuota.HasRoom(share)
	if hasRoom {
		l.undecodedQuota.Acquire(share, byteCount)
	}
	return hasRoom
}

func (l *largeWorkLock) releaseRequest(share *admission.Share, byteCount int) {
	l.quotaMutex.Lock()
	defer l.quotaMutex.Unlock()
	l.undecodedQuota.Release(share, byteCount)
}
