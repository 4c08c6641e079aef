package host

import (
	"context"
	"sync"
	"time"
)

// runningSearches has the contexts of the searches of one stream's batches. The zero value is empty.
type runningSearches struct {
	mutex       sync.Mutex
	cancelsByID map[uint64]context.CancelFunc
}

// addBatch returns a context that ends after timeout, or with cancelBatch, which must follow.
func (r *runningSearches) addBatch(parent context.Context, id uint64, timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(parent, timeout)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.cancelsByID == nil {
		r.cancelsByID = map[uint64]context.CancelFunc{}
	}
	r.cancelsByID[id] = cancel
	return ctx
}

// cancelBatch does nothing for an id that is not running.
func (r *runningSearches) cancelBatch(id uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if cancel := r.cancelsByID[id]; cancel != nil {
		cancel()
		delete(r.cancelsByID, id)
	}
}
