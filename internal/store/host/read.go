package host

import (
	"cmp"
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
	"github.com/bilmora/genpin/internal/store/shard"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// A batch waits up to arrivalTimeout for a generation that is at most arrivalGenerations ahead.
	arrivalTimeout     = 20 * time.Millisecond
	arrivalGenerations = 64
	// MaxConcurrentBatches and maxConcurrentSearches bound the batches that have their own goroutines because they wait,
	// search at length or read from a disk. Beyond these totals they are refused.
	MaxConcurrentBatches  = 2048
	maxConcurrentSearches = 8192
	// From maxEarlyBatches on, a batch is tried from memory first, so that a stalled disk gets no cached one refused.
	maxEarlyBatches = 64
	// A response buffer starts at twice the size of the stream's previous response, within these bounds.
	minResponseBufferBytes = 4 << 10
	maxResponseBufferBytes = 1 << 20
)

// readService implements StoreService.
type readService struct {
	genpinv1.UnimplementedStoreServiceServer
	*Host

	batchCount, searchCount atomic.Int64
}

// GetSchema implements StoreService. It answers from the lowest readable shard that has the request's generation and
// the host's durable one. A gateway of release 1f8b8a7 takes the result for the schema of the latter.
func (s *readService) GetSchema(_ context.Context, request *genpinv1.GetSchemaRequest) (*genpinv1.Schema, error) {
	minGeneration := max(s.durableGeneration.Load(), request.Generation)
	var lowest *shard.View
	var historyID uint64
	refusal := apierror.New(apierror.StoreUnavailable, "host %s holds no shard at generation %d", s.node.Name, minGeneration)
	table := s.shards.Load()
	for _, held := range table.held {
		current := held.GetView()
		err := cmp.Or(held.CheckReadable(current), held.CheckAncestor(current, request.Generation))
		if err == nil {
			err = admitHistory(current, &historyID)
		}
		if err != nil {
			refusal = err.WithShard(s.store, int(table.getIndex(held)))
		} else if current.Generation >= minGeneration && (lowest == nil || current.Generation < lowest.Generation) {
			lowest = current
		}
	}
	if lowest == nil {
		return nil, refusal
	}
	if shard.IsOtherHistory(lowest.HistoryId, request.HistoryId) {
		return nil, apierror.New(apierror.StoreUnavailable, "replica %s holds history %016x, expected %016x",
			s.node.Name, lowest.HistoryId, request.HistoryId)
	}
	return cmp.Or(lowest.Control.GetSchema(), &genpinv1.Schema{}), nil
}

// ListShards implements StoreService.
func (s *readService) ListShards(context.Context, *genpinv1.ListShardsRequest) (*genpinv1.ListShardsResponse, error) {
	response := &genpinv1.ListShardsResponse{}
	table := s.shards.Load()
	for _, held := range table.held {
		if held.CheckReadable(held.GetView()) != nil {
			continue
		}
		response.Shards = append(response.Shards, held.ID.Index)
		if table.splitCount > 0 {
			response.SplitCounts = append(response.SplitCounts, held.ID.SplitCount)
		}
	}
	return response, nil
}

// readStream is one Read call.
type readStream struct {
	*readService
	stream           genpinv1.StoreService_ReadServer
	sendMutex        wait.Mutex
	lastResponseSize atomic.Int64
	// hasMissed reports whether the last batch needed the disk.
	hasMissed atomic.Bool
	workers   *wait.Workers
	running   sync.WaitGroup
	searches  runningSearches
}

// Read implements StoreService.
func (s *readService) Read(stream genpinv1.StoreService_ReadServer) error {
	call := &readStream{readService: s, stream: stream, workers: wait.NewWorkers()}
	defer call.workers.Stop()
	defer call.running.Wait()
	var batch *readBatch
	// The request is copied, because a batch on its own goroutine outlives the receive buffer.
	var receive any = node.MessageVisitor(func(encoded []byte) {
		batch = batchPool.Get().(*readBatch)
		batch.request = append(batch.request[:0], encoded...)
	})
	for {
		if err := stream.RecvMsg(receive); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := batch.decodeRequest(batch.request); err != nil {
			return err
		}
		call.dispatchBatch(batch)
	}
}

func (c *readStream) dispatchBatch(batch *readBatch) {
	for _, id := range batch.canceledIDs {
		c.searches.cancelBatch(id)
	}
	c.metrics.readBatches.Inc()
	c.metrics.lookups.Add(float64(len(batch.lookups)))
	c.metrics.walks.Add(float64(len(batch.walks)))
	searchCount := int64(len(batch.searches))
	c.metrics.searches.Add(float64(searchCount))
	// Walks that will need a goroutine for the disk get it at once, because first attempts would saturate this one.
	expectsMiss := len(batch.walks) > 0 && c.hasMissed.Load() && c.batchCount.Load() < maxEarlyBatches
	isQuick := !expectsMiss && !c.isAboutToReach(batch.newestGeneration) && c.storage.IsQuick(batch.searches)
	if isQuick && c.answerFromMemory(batch) {
		return
	}
	searchCount = int64(len(batch.searches))
	batchTotal, searchTotal := c.batchCount.Add(1), c.searchCount.Add(searchCount)
	releaseCapacity := func() {
		c.batchCount.Add(-1)
		c.searchCount.Add(-searchCount)
	}
	// The index controller sends a few batches at a time, and its calibration may be what ends the overload.
	isTrial := searchCount > 0 && batch.searches[0].Trial != nil
	if !isTrial && (batchTotal > MaxConcurrentBatches || searchTotal > maxConcurrentSearches) {
		releaseCapacity()
		c.sendResponse(batch, apierror.New(apierror.Overloaded, "replica %s has %d batches and %d searches in progress", c.node.Name, batchTotal, searchTotal))
		return
	}
	if searchCount > 0 && batch.searchTimeout > 0 {
		batch.searchContext = c.searches.addBatch(c.stream.Context(), batch.id, batch.searchTimeout)
	}
	c.running.Add(1)
	c.workers.Go(func() {
		defer c.running.Done()
		defer releaseCapacity()
		if batch.searchContext != nil {
			defer c.searches.cancelBatch(batch.id)
		}
		c.waitForGeneration(batch.newestGeneration)
		// Point reads beside searches are for bodies, which are the last round of their reads.
		if batch.acceptsParts && len(batch.subkeys) > 0 && len(batch.searches) > 0 {
			c.answerBeforeSearches(batch)
		}
		if isQuick || !c.answerFromMemory(batch) {
			c.sendResponse(batch, nil)
		}
	})
}

func (h *Host) isAboutToReach(generation uint64) bool {
	durable := h.durableGeneration.Load()
	return generation > durable && generation-durable <= arrivalGenerations && durable > 0
}

func (h *Host) waitForGeneration(generation uint64) {
	if !h.isAboutToReach(generation) {
		return
	}
	timeout := time.NewTimer(arrivalTimeout)
	defer timeout.Stop()
	for {
		advanced := h.advanced.Subscribe()
		if !h.isAboutToReach(generation) {
			return
		}
		select {
		case <-advanced:
		case <-timeout.C:
			return
		}
	}
}

// answerBeforeSearches answers the queries of batch that are no searches and do not need the disk, and removes them.
func (c *readStream) answerBeforeSearches(batch *readBatch) {
	searches := batch.searches
	batch.searches = nil
	batch.attempt.canWait = false
	buffer := c.buildResponse(batch, nil)
	canAnswer := batch.canAnswerInPart()
	batch.searches = searches
	if canAnswer {
		*buffer = batch.takePostponed(*buffer, len(searches))
		c.sendBuffer(buffer)
	} else {
		direct.BufferPool.Put(buffer)
	}
}

// answerFromMemory answers batch and releases it, unless some of its queries need the disk. It leaves at least those in
// batch then.
func (c *readStream) answerFromMemory(batch *readBatch) (isAnswered bool) {
	batch.attempt.canWait = false
	buffer := c.buildResponse(batch, nil)
	postponedCount := batch.attempt.getPostponedCount()
	c.hasMissed.Store(postponedCount > 0)
	if postponedCount == 0 {
		batch.releaseToPool()
		c.sendBuffer(buffer)
		return true
	}
	c.metrics.postponedQueries.Add(float64(postponedCount))
	if batch.canAnswerInPart() {
		*buffer = batch.takePostponed(*buffer, 0)
		c.sendBuffer(buffer)
	} else {
		direct.BufferPool.Put(buffer)
	}
	return false
}

// sendResponse answers batch and releases it. If refusal is not nil, every query fails with it.
func (c *readStream) sendResponse(batch *readBatch, refusal *apierror.Error) {
	batch.attempt.canWait = refusal == nil
	buffer := c.buildResponse(batch, refusal)
	batch.releaseToPool()
	c.sendBuffer(buffer)
}

func (c *readStream) buildResponse(batch *readBatch, refusal *apierror.Error) *[]byte {
	buffer := direct.BufferPool.Get(int(min(max(2*c.lastResponseSize.Load(), minResponseBufferBytes), maxResponseBufferBytes)))
	*buffer = c.encodeResponse(c.stream.Context(), (*buffer)[:0], batch, refusal)
	return buffer
}

func (c *readStream) sendBuffer(buffer *[]byte) {
	c.lastResponseSize.Store(int64(len(*buffer)))
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	// A failed SendMsg ends the stream, which RecvMsg reports.
	_ = c.stream.SendMsg(mem.BufferSlice{mem.NewBuffer(buffer, direct.BufferPool)})
}
