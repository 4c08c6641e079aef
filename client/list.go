package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// listRetryDelay separates attempts to list a shard. Each may start a checkpoint transfer.
	listRetryDelay = 100 * time.Millisecond
	// maxListedShardCount shards are listed at a time. A host spends at most half a core on each.
	maxListedShardCount = 4
)

// visitError carries an error of the caller's function, which is never retried.
type visitError struct{ error }

// ListItems calls visit for every item of store, until visit fails or ctx ends. The items of each shard are those of
// minGeneration or of a later generation. After a failover, visit sees some items again. It is called by one goroutine at a time.
// Unless ctx has a deadline, the call fails once a shard has been unavailable for 30 s.
func (c *Client) ListItems(ctx context.Context, store genpinv1.Store, minGeneration uint64, visit func(*genpinv1.Item) error) error {
	request := &genpinv1.ListItemsRequest{Store: store, MinGeneration: minGeneration}
	return c.listShards(ctx, request, func(response *genpinv1.ListItemsResponse) error {
		return visitElements(response.Items, visit)
	})
}

// ListInvalidItems is ListItems for the items that are marked as invalid. It passes visit the event that marked each.
func (c *Client) ListInvalidItems(
	ctx context.Context, store genpinv1.Store, minGeneration uint64, visit func(*genpinv1.MarkInvalid) error,
) error {
	request := &genpinv1.ListItemsRequest{Store: store, MinGeneration: minGeneration, OnlyInvalid: true}
	return c.listShards(ctx, request, func(response *genpinv1.ListItemsResponse) error {
		return visitElements(response.Marks, visit)
	})
}

func visitElements[Element any](elements []Element, visit func(Element) error) error {
	for _, element := range elements {
		if err := visit(element); err != nil {
			return err
		}
	}
	return nil
}

// listShards sends request for every shard of its store.
func (c *Client) listShards(
	ctx context.Context, request *genpinv1.ListItemsRequest, visit func(*genpinv1.ListItemsResponse) error,
) error {
	pool, err := c.getOutboxPool(ctx)
	if err != nil {
		return err
	}
	listing := &itemListing{pool: pool, request: request, visit: visit, hasShardCount: make(chan struct{})}
	listers, listContext := errgroup.WithContext(ctx)
	listers.SetLimit(maxListedShardCount)
	listers.Go(func() error { return listing.listShard(listContext, 0) })
	if wait.Receive(listContext, listing.hasShardCount) == nil {
		for shard := uint32(1); shard < listing.shardCount; shard++ {
			listers.Go(func() error { return listing.listShard(listContext, shard) })
		}
	}
	return cmp.Or(listers.Wait(), ctx.Err())
}

// itemListing is one call of ListItems.
type itemListing struct {
	pool    *endpointPool
	request *genpinv1.ListItemsRequest
	// hasShardCount is closed once the first response has set shardCount.
	hasShardCount chan struct{}
	shardCount    uint32

	mutex sync.Mutex
	visit func(*genpinv1.ListItemsResponse) error
	// visitErr ends the calls of visit.
	visitErr error
}

func (l *itemListing) listShard(ctx context.Context, shard uint32) error {
	request := proto.CloneOf(l.request)
	request.Shard = shard
	beginAttempt := func() func(*genpinv1.ListItemsResponse) error { return l.visitItems }
	return streamWithFailover(ctx, l.pool, genpinv1.AppendServiceClient.ListItems, request, beginAttempt)
}

// streamingMethod is a method of AppendServiceClient with a stream of responses.
type streamingMethod[Request, Response any] func(
	genpinv1.AppendServiceClient, context.Context, Request, ...grpc.CallOption,
) (grpc.ServerStreamingClient[Response], error)

// streamWithFailover is callWithFailover for a stream of responses. beginAttempt returns the visitor of each.
func streamWithFailover[Request, Response any](
	ctx context.Context, pool *endpointPool, method streamingMethod[Request, Response], request Request,
	beginAttempt func() func(*Response) error,
) error {
	_, hasDeadline := ctx.Deadline()
	var timer failoverTimer
	for node := pool.pickEndpoint(nil); ; node = pool.pickEndpoint(node) {
		startTime, hasResponse, visit := time.Now(), false, beginAttempt()
		err := runStreamingCall(ctx, node, method, request, func(response *Response) error {
			hasResponse = true
			return visit(response)
		})
		if failure, isVisitError := errors.AsType[visitError](err); isVisitError {
			return failure.error
		}
		if err == nil {
			return nil
		}
		pool.recordFailure(ctx, err)
		if !hasResponse {
			// However long it took, this attempt shows no working shard.
			startTime = time.Now()
		}
		hasExpired := timer.recordFailure(startTime, time.Now()) && !hasDeadline
		if hasExpired || !pool.canRetry(err) || wait.Sleep(ctx, listRetryDelay) != nil {
			return err
		}
	}
}

func runStreamingCall[Request, Response any](
	ctx context.Context, node *endpoint, method streamingMethod[Request, Response], request Request, visit func(*Response) error,
) error {
	ctx, finishCall := node.watchCall(ctx, isAlwaysStalled)
	stream, err := method(genpinv1.NewAppendServiceClient(node.connection), ctx, request)
	if err != nil {
		return finishCall(err)
	}
	for {
		response, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return finishCall(nil)
		}
		if err != nil {
			return finishCall(err)
		}
		if err := visit(response); err != nil {
			_ = finishCall(nil)
			return visitError{err}
		}
	}
}

func (l *itemListing) visitItems(response *genpinv1.ListItemsResponse) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.shardCount == 0 {
		l.shardCount = response.ShardCount
		close(l.hasShardCount)
	}
	if l.visitErr == nil {
		l.visitErr = l.visit(response)
	}
	return l.visitErr
}
