package postgres

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/jackc/pglogrepl"

	"github.com/bilmora/genpin/internal/wait"
)

// probeResults passes the probes that found the catalog unchanged from the watcher to the publisher.
type probeResults struct {
	// requested asks the watcher for a probe, and updated tells the publisher of one.
	requested, updated chan struct{}
	latest             atomic.Pointer[probe]
	isClosed           atomic.Bool

	mutex sync.Mutex
	// queue holds the probes whose position the slot has not reached.
	queue []probePoint
}

type probePoint struct {
	position pglogrepl.LSN
	// marker was created before the probe, or is 0.
	marker uint64
}

func newProbeResults(requested chan struct{}) *probeResults {
	results := &probeResults{requested: requested, updated: make(chan struct{}, 1)}
	results.latest.Store(&probe{})
	return results
}

func (r *probeResults) add(result *probe, marker uint64) {
	r.mutex.Lock()
	r.queue = append(r.queue, probePoint{result.position, marker})
	r.mutex.Unlock()
	r.latest.Store(result)
	wait.Notify(r.updated)
}

// close says that the catalog has changed, so no further probe follows.
func (r *probeResults) close() {
	r.isClosed.Store(true)
	wait.Notify(r.updated)
}

// takeReached removes the probes up to position, and returns their highest position and marker.
func (r *probeResults) takeReached(position pglogrepl.LSN) (reached probePoint) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for len(r.queue) > 0 && r.queue[0].position <= position {
		reached = probePoint{r.queue[0].position, max(reached.marker, r.queue[0].marker)}
		r.queue = r.queue[1:]
	}
	return reached
}

// isExhausted reports whether the slot has reached the last probe that there will be.
func (r *probeResults) isExhausted() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isClosed.Load() && len(r.queue) == 0
}

// waitForProbe returns once a probe covers the commit, or errCatalogChanged if none will.
func (r *probeResults) waitForProbe(ctx context.Context, transactionID uint32, commitPosition pglogrepl.LSN) error {
	for {
		isClosed := r.isClosed.Load()
		if r.latest.Load().coversCommit(transactionID, commitPosition) {
			return nil
		}
		if isClosed {
			return errCatalogChanged
		}
		wait.Notify(r.requested)
		select {
		case <-r.updated:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
