package mvcc

import "sync"

// spinAttemptCount lasts a few microseconds, about as long as a slow lookup.
const spinAttemptCount = 5000

// spinningMutex is a sync.RWMutex that spins before it blocks. A stripe is held
// for far less time than a blocked goroutine takes to wake up, and a blocked
// writer keeps all readers of the stripe out until it has.
type spinningMutex struct{ sync.RWMutex }

func (m *spinningMutex) Lock() {
	for range spinAttemptCount {
		if m.TryLock() {
			return
		}
	}
	m.RWMutex.Lock()
}

func (m *spinningMutex) RLock() {
	for range spinAttemptCount {
		if m.TryRLock() {
			return
		}
	}
	m.RWMutex.RLock()
}
