package wait

import (
	"sync"
	"sync/atomic"
)

// Mutex is for a lock that is held across I/O, a timer or a channel operation. A goroutine that waits for a sync.Mutex
// stops the clock of a testing/synctest bubble, so the holder's wait would never end there. One that waits for a Mutex
// does not. Without contention both cost one atomic operation. Waiters get the lock in the order of their arrival.
// The zero value is unlocked.
type Mutex struct {
	// userCount counts the holder and the goroutines that wait.
	userCount atomic.Int32

	queueMutex sync.Mutex
	queue      sync.Cond
	// queueLength is -1 if the lock was handed over before its next holder could enter the queue.
	queueLength int
}

// TryLock locks the mutex unless it is locked, and reports whether it did.
func (m *Mutex) TryLock() bool { return m.userCount.CompareAndSwap(0, 1) }

// Lock waits until it has locked the mutex.
func (m *Mutex) Lock() {
	if m.userCount.Add(1) == 1 {
		return
	}
	m.queueMutex.Lock()
	defer m.queueMutex.Unlock()
	if m.queue.L == nil {
		m.queue.L = &m.queueMutex
	}
	m.queueLength++
	if m.queueLength > 0 {
		m.queue.Wait()
	}
}

// Unlock may be called by any goroutine. It panics if the mutex is not locked.
func (m *Mutex) Unlock() {
	waiterCount := m.userCount.Add(-1)
	if waiterCount < 0 {
		panic("wait: unlock of an unlocked Mutex")
	}
	if waiterCount == 0 {
		return
	}
	m.queueMutex.Lock()
	defer m.queueMutex.Unlock()
	m.queueLength--
	m.queue.Signal()
}
