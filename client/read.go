package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"
	"google.golang.org/grpc/codes"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/row"
)

// ReadCallback receives the outcome of a read, once. It must not block, because it delays other results.
type ReadCallback func(*genpinv1.GetContextResponse, error)

// pendingRead is one read, across its attempts. One readStream owns it at a time.
type pendingRead struct {
	encodedRequest []byte
	traceparent    string
	deadline       time.Time
	enqueuedAt     time.Time
	callback       ReadCallback
	attemptCount   int
}

// GetContext reads features, a walk and documents from one published generation. Without a deadline
// in ctx it fails after 5 seconds. The strings and bytes of the response share memory with responses
// that arrived with it: clone those that you keep for long.
func (c *Client) GetContext(ctx context.Context, request *genpinv1.GetContextRequest) (*genpinv1.GetContextResponse, error) {
	var response *genpinv1.GetContextResponse
	done := make(chan error, 1)
	read := &pendingRead{callback: func(result *genpinv1.GetContextResponse, err error) {
		response = result
		done <- err
	}}
	timeout := limits.DefaultReadTimeout
	if deadline, ok := ctx.Deadline(); ok {
		timeout = time.Until(deadline)
	}
	if trace.SpanContextFromContext(ctx).IsSampled() {
		carrier := propagation.MapCarrier{}
		propagation.TraceContext{}.Inject(ctx, carrier)
		read.traceparent = carrier["traceparent"]
	}
	c.startRead(read, request, timeout)
	select {
	case err := <-done:
		return response, err
	case <-ctx.Done():
		return nil, apierror.FromError(ctx.Err())
	}
}

// GetContextAsync is GetContext without a goroutine per read. It never blocks, and request may be
// reused as soon as it returns. callback may run before it returns.
func (c *Client) GetContextAsync(request *genpinv1.GetContextRequest, timeout time.Duration, callback ReadCallback) {
	c.startRead(&pendingRead{callback: callback}, request, timeout)
}

func (c *Client) startRead(read *pendingRead, request *genpinv1.GetContextRequest, timeout time.Duration) {
	var err error
	if read.encodedRequest, err = request.MarshalVT(); err != nil {
		read.callback(nil, err)
		return
	}
	// An oversized request would end the stream that it shares with other reads.
	if size := len(read.encodedRequest); size > limits.MaxReadRequestBytes {
		read.callback(nil, apierror.NewLimitExceeded("request", size, limits.MaxReadRequestBytes, "bytes"))
		return
	}
	read.deadline = time.Now().Add(min(timeout, limits.MaxReadTimeout))
	c.pickReadStream().enqueueRead(read)
}

// failRead tries read on another gateway if err is specific to failed, and reports err otherwise.
func (c *Client) failRead(read *pendingRead, failed *endpoint, err error) {
	converted := apierror.FromError(err)
	isGatewayFault := converted.Code == codes.Unavailable && (converted.Reason == "" || converted.Reason == apierror.CoordinatorUnavailable)
	if !isGatewayFault || time.Until(read.deadline) < 2*retryDelay {
		read.callback(nil, err)
		return
	}
	retry := func() { c.readStreams[c.gateways.pickEndpoint(failed)].enqueueRead(read) }
	if read.attemptCount++; read.attemptCount < len(c.gateways.endpoints) {
		retry()
	} else {
		time.AfterFunc(retryDelay, retry)
	}
}

// DecodeFeatures returns the columns and cells of a group that was read with FeatureQuery.Packed.
// It fetches the schema when its copy is outdated.
func (c *Client) DecodeFeatures(ctx context.Context, group *genpinv1.FeatureGroup) ([]*genpinv1.Column, []row.Cell, error) {
	columns, cells, err := decodeFeatures(c.schemaIndex.Load(), group)
	if !errors.Is(err, row.ErrUnknownColumns) {
		return columns, cells, err
	}
	fetched, err := c.GetSchema(ctx)
	if err != nil {
		return nil, nil, err
	}
	index := schema.NewIndex(fetched)
	c.schemaIndex.Store(index)
	return decodeFeatures(index, group)
}

func decodeFeatures(index *schema.Index, group *genpinv1.FeatureGroup) ([]*genpinv1.Column, []row.Cell, error) {
	var columns []*genpinv1.Column
	if known := index.GetGroup(group.Name); known != nil {
		columns = known.Columns
	}
	cells, err := row.Decode(nil, columns, group.PackedRow)
	if err != nil {
		return nil, nil, fmt.Errorf("genpin: feature group %q: %w", group.Name, err)
	}
	return columns, cells, nil
}
