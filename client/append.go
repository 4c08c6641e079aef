package client

import (
	"context"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
)

// Append saves events as one transaction outside any stream. It is sent once, because a repetition
// could be applied twice: after UNAVAILABLE or a timeout the error wraps ErrOutcomeUnknown. A Producer retries safely.
func (c *Client) Append(ctx context.Context, events ...*genpinv1.Event) (*genpinv1.AppendResponse, error) {
	var hasUnansweredAttempt bool
	request := &genpinv1.AppendRequest{Transactions: []*genpinv1.Transaction{{Events: protectProperties(events)}}}
	receipt, err := callOutboxOnce(ctx, c, trackAttempts(genpinv1.AppendServiceClient.Append, &hasUnansweredAttempt), request)
	if err != nil && hasUnansweredAttempt {
		err = newOutcomeUnknown(err)
	}
	return receipt, err
}

// callOutboxOnce sends request once, to a node that reaches its leader.
func callOutboxOnce[Request any](ctx context.Context, c *Client,
	method unaryMethod[genpinv1.AppendServiceClient, Request, *genpinv1.AppendResponse], request Request) (*genpinv1.AppendResponse, error) {
	pool, err := c.getOutboxPool(ctx)
	if err != nil {
		return nil, err
	}
	endpoint, err := callEndpointWithFailover(ctx, pool, pool.checkLeader)
	if err != nil {
		return nil, err
	}
	ctx, finishCall := endpoint.watchUnrepeatableCall(ctx)
	receipt, err := method(genpinv1.NewAppendServiceClient(endpoint.connection), ctx, request)
	return receipt, finishCall(err)
}

// checkLeader returns e if that reaches its leader, by a call that changes nothing. A node that is cut from the leader
// would wait for seconds, so the call gets three times as long as the last one took, or twice the last timeout.
func (p *endpointPool) checkLeader(ctx context.Context, e *endpoint) (*endpoint, error) {
	timeout := max(time.Duration(p.leaderCheckTimeout.Load()), minProbeTimeout)
	startTime := time.Now()
	attemptContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := genpinv1.NewAppendServiceClient(e.connection).GetSchema(attemptContext, &genpinv1.GetSchemaRequest{})
	if elapsed := time.Since(startTime); err == nil {
		p.leaderCheckTimeout.Store(int64(3 * elapsed))
	} else if elapsed >= timeout && ctx.Err() == nil {
		p.leaderCheckTimeout.Store(int64(min(2*timeout, failoverTimeout)))
		return e, apierror.New(apierror.OutboxUnavailable, "%s did not reach its leader within %v", e.address, timeout)
	}
	return e, err
}

// GetStream returns where a stream would resume, without fencing its producer.
func (c *Client) GetStream(ctx context.Context, stream string) (*genpinv1.StreamState, error) {
	return callOutbox(ctx, c, genpinv1.AppendServiceClient.GetStream, &genpinv1.GetStreamRequest{Stream: stream})
}

// DeleteStream removes a stream's record and fences its producer; the stream's events stay. Staleness then no longer
// includes the stream's source.
func (c *Client) DeleteStream(ctx context.Context, stream string) error {
	state, err := c.GetStream(ctx, stream)
	if err != nil {
		return err
	}
	_, err = callOutbox(ctx, c, genpinv1.AppendServiceClient.DeleteStream, &genpinv1.DeleteStreamRequest{Stream: stream, Epoch: state.Epoch})
	return err
}

// CreateSourceMarker returns a marker for Producer.ReportSourceProgress. Read the source's position after this call.
// The marker is also a generation that holds every append that was acknowledged before the call.
func (c *Client) CreateSourceMarker(ctx context.Context) (uint64, error) {
	response, err := callOutbox(ctx, c, genpinv1.AppendServiceClient.CreateSourceMarker, &genpinv1.CreateSourceMarkerRequest{})
	return response.GetMarker(), err
}

// GetHistoryID returns the id of the cluster's history, which is new after a restore, or 0 if the outbox is of an
// earlier release. A producer names what it keeps in its source by it, so that no two clusters share that.
func (c *Client) GetHistoryID(ctx context.Context) (uint64, error) {
	response, err := callOutbox(ctx, c, genpinv1.AppendServiceClient.CreateSourceMarker, &genpinv1.CreateSourceMarkerRequest{})
	return response.GetHistoryId(), err
}

// BeginBackfill opens a backfill of store, or returns the open one that has this name, with the
// sequence number and position at which to resume. Read the source after this call. The name of an ended
// backfill of store gets BACKFILL_ENDED.
func (c *Client) BeginBackfill(ctx context.Context, store genpinv1.Store, name string) (*genpinv1.BackfillState, error) {
	return callOutbox(ctx, c, genpinv1.AppendServiceClient.BeginBackfill, &genpinv1.BeginBackfillRequest{Store: store, Name: name})
}

// BeginUniqueBackfill is BeginBackfill, but does not resume an open backfill that release a358601 began with an ended one's name.
func (c *Client) BeginUniqueBackfill(ctx context.Context, store genpinv1.Store, name string) (*genpinv1.BackfillState, error) {
	request := &genpinv1.BeginBackfillRequest{Store: store, Name: name, RequireUniqueName: true}
	return callOutbox(ctx, c, genpinv1.AppendServiceClient.BeginBackfill, request)
}

// BeginReplacement is BeginBackfill for a backfill of the feature store that replaces all rows of group. Its chunks are
// hidden until EndBackfill finishes it. From that generation on, the group has only their rows.
func (c *Client) BeginReplacement(ctx context.Context, group, name string) (*genpinv1.BackfillState, error) {
	return c.SendBeginBackfill(ctx, &genpinv1.BeginBackfillRequest{Store: genpinv1.Store_STORE_FEATURE, Name: name, ReplacedGroup: group})
}

// SendBeginBackfill is BeginBackfill or BeginReplacement with all fields of the request.
func (c *Client) SendBeginBackfill(ctx context.Context, request *genpinv1.BeginBackfillRequest) (*genpinv1.BackfillState, error) {
	group := request.ReplacedGroup
	state, err := callOutbox(ctx, c, genpinv1.AppendServiceClient.BeginBackfill, request)
	if err != nil || group == "" || state.ReplacedGroup == group {
		return state, err
	}
	// Release 1f8b8a7 has begun an ordinary backfill, which would refuse all others until it expires. One with chunks is
	// older than this call.
	if state.NextSequence <= 1 {
		_, err = c.EndBackfill(ctx, &genpinv1.EndBackfillRequest{
			Store: state.Store, BeginGeneration: state.BeginGeneration, HistoryId: state.HistoryId, Cancel: true,
		})
	}
	if err != nil {
		return nil, err
	}
	return nil, apierror.NewInvalidField("replaced_group", group, "the outbox cannot replace a group yet; finish the upgrade")
}

// StageBackfillChunk returns once chunk is durable and bound to a generation, which takes as long as the store is behind.
// It retries through failovers. Concurrent calls may send chunks ahead.
// After an error that wraps ErrOutcomeUnknown, an attempt may still be staged, so chunk.Sequence must not be given to other events.
func (c *Client) StageBackfillChunk(ctx context.Context, chunk *genpinv1.BackfillChunk) (*genpinv1.BackfillState, error) {
	chunk = protectChunkProperties(chunk)
	hasUnansweredAttempt := false
	sendChunk := trackAttempts(genpinv1.AppendServiceClient.StageBackfillChunk, &hasUnansweredAttempt)
	state, err := c.chunkOrder.stageChunk(ctx, chunk, func() (*genpinv1.BackfillState, error) { return callOutbox(ctx, c, sendChunk, chunk) })
	if err != nil && hasUnansweredAttempt {
		err = newOutcomeUnknown(err)
	}
	return state, err
}

// EndBackfill finishes or cancels a backfill, and returns once all staged chunks are bound to a generation.
func (c *Client) EndBackfill(ctx context.Context, request *genpinv1.EndBackfillRequest) (*genpinv1.BackfillState, error) {
	return callOutbox(ctx, c, genpinv1.AppendServiceClient.EndBackfill, request)
}
