package control

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// replica multiplexes batches over one StoreService.Read call.
type replica struct {
	name    string
	stream  genpinv1.StoreService_ReadClient
	durable atomic.Uint64
	// ended is closed once err is set.
	ended chan struct{}
	err   error

	sendMutex sync.Mutex
	lastID    uint64
	pending   sync.Map // request id to chan *genpinv1.StoreReadResponse
}

func (r *replica) receiveResponses() {
	defer close(r.ended)
	for {
		response, err := r.stream.Recv()
		if err != nil {
			r.err = fmt.Errorf("read from %s: %w", r.name, err)
			return
		}
		r.durable.Store(max(r.durable.Load(), response.DurableGeneration))
		if waiter, exists := r.pending.LoadAndDelete(response.Id); exists {
			waiter.(chan *genpinv1.StoreReadResponse) <- response
		}
	}
}

func (r *replica) readAt(ctx context.Context, request *genpinv1.StoreReadRequest, generation uint64) (*genpinv1.StoreReadResponse, error) {
	for _, lookup := range request.Lookups {
		lookup.Generation = generation
	}
	for _, search := range request.Searches {
		search.Generation = generation
	}
	waiter := make(chan *genpinv1.StoreReadResponse, 1)
	r.sendMutex.Lock()
	r.lastID++
	request.Id = r.lastID
	r.pending.Store(request.Id, waiter)
	_ = r.stream.Send(request) // receiveResponses gets the cause of a failure
	r.sendMutex.Unlock()
	select {
	case response := <-waiter:
		return response, nil
	case <-r.ended:
		return nil, r.err
	case <-ctx.Done():
		r.pending.Delete(request.Id)
		return nil, ctx.Err()
	}
}

// readNewest reads at the replica's newest durable generation. It tries the one that the previous response
// stated, and repeats the read once if this response states a newer one.
func (r *replica) readNewest(ctx context.Context, request *genpinv1.StoreReadRequest) (response *genpinv1.StoreReadResponse, generation uint64, err error) {
	generation = r.durable.Load()
	if response, err = r.readAt(ctx, request, generation); err == nil && response.DurableGeneration > generation {
		generation = response.DurableGeneration
		response, err = r.readAt(ctx, request, generation)
	}
	return response, generation, err
}
