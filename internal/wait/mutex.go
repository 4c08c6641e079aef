package wait

import (
	"sync"
	"sync/atomic"
)

// Mutex is for a lock that is held across I/O, a timer or a channel operation. It is a sync.Mutex, except after
// UseSimulatedTime: a goroutine that waits for a sync.Mutex stops the clock of a testing/synctest bubble, so the
// holder's wait would never end there. The zero value is unlocked.
type Mutex struct {
	real      sync.Mutex
	simulated queueMutex
}

// TryLock locks the mutex unless it is locked, and reports whether it did.
func (m *Mutex) TryLock() bool {
	if isSimulated {
		return m.simulated.TryLock()
	}
	return m.real.TryLock()
}

// Lock waits until it has locked the mutex.
func (m *Mutex) Lock() {
	if isSimulated {
		m.simulated.Lock()
	} else {
		m.real.Lock()
	}
}

// Unlock may be called by any goroutine.
func (m *Mutex) Unlock() {
	if isSimulated {
		m.simulated.Unlock()
	} else {
		m.real.Unlock()
	}
}

// queueMutex waits on a sync.Cond, which lets a bubble's time pass. It hands the lock to its waiters in order, so under
// contention it is slower than a sync.Mutex.
type queueMutex struct {
	// userCount counts the holder and the goroutines that wait.
	userCount atomic.Int32

	mutex sync.Mutex
	queue sync.Cond
	// queueLength is -1 if the lock was handed over before its next holder could enter the queue.
	queueLength int
}

func (m *queueMutex) TryLock() bool { return m.userCount.CompareAndSwap(0, 1) }

func (m *queueMutex) Lock() {
	if m.userCount.Add(1) == 1 {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.queue.L == nil {
		m.queue.L = &m.mutex
	}
	m.queueLength++
	if m.queueLength > 0 {
		m.queue.Wait()
	}
}

func (m *queueMutex) Unlock() {
	waiterCount := m.userCount.Add(-1)
	if waiterCount < 0 {
		panic("wait: unlock of an unlocked Mutex")
	}
	if waiterCount == 0 {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.queueLength--
	m.queue.Signal()
}
