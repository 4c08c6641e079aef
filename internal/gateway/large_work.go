package gateway

import (
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/node"
)

// largeWorkLock confines the computation for large reads to one processor. Go's scheduler has no priorities, and polls
// the network only every 10 ms while all processors are busy. See journal/client-isolation.md.
type largeWorkLock struct {
	sync.Mutex
	// hasNewWork is set by announceWork, and cleared by the loopPool.
	hasNewWork atomic.Bool
}

// announceWork precedes large work. It adds a processor for that if the gateway has only one.
func (l *largeWorkLock) announceWork() {
	if !l.hasNewWork.Swap(true) {
		node.RequestProcessors(max(runtime.GOMAXPROCS(0), 2))
	}
}

// runWork calls work, which processes byteCount bytes of one read and must not block.
func (l *largeWorkLock) runWork(byteCount int, work func()) {
	if byteCount > limits.MaxReadWorkBytes {
		l.announceWork()
		l.Lock()
		defer l.Unlock()
	}
	work()
}
