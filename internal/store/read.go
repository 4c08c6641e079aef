package store

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/mem"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/direct"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/storekit"
)

const (
	// A batch waits up to arrivalTimeout for a generation that is at most arrivalGenerations ahead.
	arrivalTimeout     = 20 * time.Millisecond
	arrivalGenerations = 64
	// Batches that wait, search or read from a disk have their own goroutines. Beyond these totals they are refused.
	maxConcurrentBatches  = 2048
	maxConcurrentSearches = 8192
	// A response buffer starts at twice the size of the stream's previous response, within these bounds.
	minResponseBufferBytes = 4 << 10
	maxResponseBufferBytes = 1 << 20
)

// readService implements StoreService.
type readService struct {
	genpinv1.UnimplementedStoreServiceServer
	*replica
	// searcher is nil unless this is a document replica.
	searcher storekit.Searcher
	// isInline is set if lookups never block, so that they can run on the goroutine that receives them.
	isInline bool

	batchCount, searchCount atomic.Int64
}

// GetSchema implements StoreService.
func (s *readService) GetSchema(context.Context, *genpinv1.GetSchemaRequest) (*genpinv1.Schema, error) {
	current := s.view.Load()
	if err := s.checkReadable(current); err != nil {
		return nil, err.WithShard(s.shard.Store, int(s.shard.Shard))
	}
	if schema := current.Control.GetSchema(); schema != nil {
		return schema, nil
	}
	return &genpinv1.Schema{}, nil
}

// readStream is one Read call.
type readStream struct {
	*readService
	stream           genpinv1.StoreService_ReadServer
	sendMutex        sync.Mutex
	lastResponseSize atomic.Int64
	running          sync.WaitGroup
}

// Read implements StoreService.
func (s *readService) Read(stream genpinv1.StoreService_ReadServer) error {
	call := &readStream{readService: s, stream: stream}
	defer call.running.Wait()
	var encoded node.RawMessage
	for {
		if err := stream.RecvMsg(&encoded); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		batch := batchPool.Get().(*readBatch)
		if err := batch.decodeRequest(encoded); err != nil {
			return err
		}
		call.dispatchBatch(batch)
	}
}

func (c *readStream) dispatchBatch(batch *readBatch) {
	c.metrics.readBatches.Inc()
	c.metrics.lookups.Add(float64(len(batch.lookups)))
	searchCount := int64(len(batch.searches))
	if c.isInline && searchCount == 0 && !c.view.Load().isAboutToReach(batch.newestGeneration) {
		c.sendResponse(batch, nil)
		return
	}
	c.metrics.searches.Add(float64(searchCount))
	batchTotal, searchTotal := c.batchCount.Add(1), c.searchCount.Add(searchCount)
	releaseCapacity := func() {
		c.batchCount.Add(-1)
		c.searchCount.Add(-searchCount)
	}
	if batchTotal > maxConcurrentBatches || searchTotal > maxConcurrentSearches {
		releaseCapacity()
		c.sendResponse(batch, apierror.New(apierror.Overloaded, "replica %s has %d batches and %d searches in progress", c.node.Name, batchTotal, searchTotal))
		return
	}
	c.running.Go(func() {
		defer releaseCapacity()
		c.waitForGeneration(batch.newestGeneration)
		c.sendResponse(batch, nil)
	})
}

func (v *view) isAboutToReach(generation uint64) bool {
	return generation > v.Generation && generation-v.Generation <= arrivalGenerations && v.session != nil
}

func (c *readStream) waitForGeneration(generation uint64) {
	current := c.view.Load()
	if !current.isAboutToReach(generation) {
		return
	}
	timeout := time.NewTimer(arrivalTimeout)
	defer timeout.Stop()
	for ; current.isAboutToReach(generation); current = c.view.Load() {
		select {
		case <-current.superseded:
		case <-timeout.C:
			return
		}
	}
}

// sendResponse answers batch and releases it. If refusal is not nil, every query fails with it.
func (c *readStream) sendResponse(batch *readBatch, refusal *apierror.Error) {
	buffer := direct.BufferPool.Get(int(min(max(2*c.lastResponseSize.Load(), minResponseBufferBytes), maxResponseBufferBytes)))
	*buffer = c.encodeResponse(c.stream.Context(), (*buffer)[:0], batch, refusal)
	batch.releaseToPool()
	c.lastResponseSize.Store(int64(len(*buffer)))
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	// A failed SendMsg ends the stream, which RecvMsg reports.
	_ = c.stream.SendMsg(mem.BufferSlice{mem.NewBuffer(buffer, direct.BufferPool)})
}
