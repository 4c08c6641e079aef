package gateway

import (
	"sync"

	"github.com/bilmora/genpin/internal/limits"
)

// largeWorkLock confines the computation for large reads to one processor. Go's scheduler has no priorities, and polls
// the network only every 10 ms while all processors are busy. See journal/client-isolation.md.
type largeWorkLock struct {
	sync.Mutex
	processor *secondProcessor
}

// runWork calls work, which processes byteCount bytes of one read and must not block.
func (l *largeWorkLock) runWork(byteCount int, work func()) {
	if byteCount > limits.MaxReadWorkBytes {
		l.processor.request()
		l.Lock()
		defer l.Unlock()
	}
	work()
}
