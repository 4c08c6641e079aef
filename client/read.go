package client

import (
	"bytes"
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
// The callbacks of different reads may run concurrently.
type ReadCallback func(*genpinv1.GetContextResponse, error)

// EncodedReadCallback is a ReadCallback that receives a GetContextResponse in its protobuf encoding. The bytes
// are those of the receive buffer, and valid only until it returns.
type EncodedReadCallback func(encodedResponse []byte, err error)

// EncodedRead is one read of GetEncodedContexts.
type EncodedRead struct {
	Request  *genpinv1.GetContextRequest
	Timeout  time.Duration
	Callback EncodedReadCallback
}

// GetContext reads features, a walk and documents from one published generation. Without a deadline
// in ctx it fails after 5 seconds. The strings and bytes of the response share one allocation: clone
// those that you keep for long.
func (c *Client) GetContext(ctx context.Context, request *genpinv1.GetContextRequest) (*genpinv1.GetContextResponse, error) {
	c.gateways.awaitSurvey(ctx)
	timeout := limits.DefaultReadTimeout
	if deadline, ok := ctx.Deadline(); ok {
		timeout = time.Until(deadline)
	}
	// The caller decodes, so that the responses of one stream are decoded in parallel.
	outcomes := make(chan readOutcome, 1)
	read, err := newPendingRead(c.applyMaxStaleness(request), timeout, func(encodedResponse []byte, err error) {
		outcomes <- readOutcome{bytes.Clone(encodedResponse), err}
	})
	if err != nil {
		return nil, err
	}
	c.useDocumentCache(read, request)
	if trace.SpanContextFromContext(ctx).IsSampled() {
		carrier := propagation.MapCarrier{}
		propagation.TraceContext{}.Inject(ctx, carrier)
		read.traceparent = carrier["traceparent"]
	}
	c.reads.startReads(read)
	select {
	case outcome := <-outcomes:
		return outcome.decode()
	case <-ctx.Done():
		timeoutErr := c.reads.abandonRead(read)
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			return nil, timeoutErr
		}
		return nil, apierror.FromError(ctx.Err())
	}
}

// GetContextAsync is GetContext without a goroutine per read. It never blocks, and request may be
// reused as soon as it returns. callback may run before it returns.
func (c *Client) GetContextAsync(request *genpinv1.GetContextRequest, timeout time.Duration, callback ReadCallback) {
	c.GetEncodedContexts(EncodedRead{Request: request, Timeout: timeout, Callback: func(encodedResponse []byte, err error) {
		callback(readOutcome{bytes.Clone(encodedResponse), err}.decode())
	}})
}

// GetEncodedContexts is GetContextAsync for callers that forward responses or parse them in place, so that
// nothing is copied or allocated for them. The reads are independent, but go to one gateway in one message.
func (c *Client) GetEncodedContexts(reads ...EncodedRead) {
	c.gateways.startSurvey()
	started := make([]*pendingRead, 0, len(reads))
	for _, read := range reads {
		pending, err := newPendingRead(c.applyMaxStaleness(read.Request), read.Timeout, read.Callback)
		if err != nil {
			read.Callback(nil, err)
			continue
		}
		c.useDocumentCache(pending, read.Request)
		started = append(started, pending)
	}
	c.reads.startReads(started...)
}

func newPendingRead(request *genpinv1.GetContextRequest, timeout time.Duration, callback EncodedReadCallback) (*pendingRead, error) {
	size := request.SizeVT()
	encodedRequest := make([]byte, size, size+maxCacheStateBytes)
	if _, err := request.MarshalToSizedBufferVT(encodedRequest); err != nil {
		return nil, err
	}
	// An oversized request would end the stream that it shares with other reads.
	if len(encodedRequest) > limits.MaxReadRequestBytes {
		return nil, apierror.NewLimitExceeded("request", len(encodedRequest), limits.MaxReadRequestBytes, "bytes")
	}
	callback = requireAppliedPredicates(request, callback)
	read := &pendingRead{encodedRequest: encodedRequest, timeout: min(timeout, limits.MaxReadTimeout), callback: callback}
	read.kind = readConfirmed
	if request.GetMaxStaleness() != nil || isPinned(request) {
		read.kind = readLocal
	}
	return read, nil
}

// readOutcome owns its encodedResponse.
type readOutcome struct {
	encodedResponse []byte
	err             error
}

func (o readOutcome) decode() (*genpinv1.GetContextResponse, error) {
	if o.err != nil {
		return nil, o.err
	}
	response := &genpinv1.GetContextResponse{}
	if err := response.UnmarshalVTUnsafe(o.encodedResponse); err != nil {
		return nil, &Error{Code: codes.Internal, Message: "decode the response: " + err.Error()}
	}
	return response, nil
}

// maxCachedSchemas bounds Client.schemaIndexes, which gets a key with each change of the schema.
const maxCachedSchemas = 16

// schemaKey identifies one schema. Only one with generation 0, which is older than format version 4, can still grow.
type schemaKey struct{ historyID, generation uint64 }

// DecodeFeatures returns the columns and cells of a group that was read with FeatureQuery.Packed.
// The columns are those of the read's generation. It fetches each schema once, which needs no coordinator.
func (c *Client) DecodeFeatures(ctx context.Context, group *genpinv1.FeatureGroup) ([]*genpinv1.Column, []row.Cell, error) {
	key := schemaKey{group.HistoryId, group.SchemaGeneration}
	if columns, cells, err := c.decodeWithCachedSchema(key, group); !errors.Is(err, row.ErrUnknownColumns) {
		return columns, cells, err
	}
	fetched, err := c.fetchSharedSchema(ctx, key, group)
	if err != nil {
		return nil, nil, err
	}
	return decodeFeatures(fetched, group)
}

// decodeWithCachedSchema returns row.ErrUnknownColumns if key has no schema or an outdated one.
func (c *Client) decodeWithCachedSchema(key schemaKey, group *genpinv1.FeatureGroup) ([]*genpinv1.Column, []row.Cell, error) {
	cached, isCached := c.schemaIndexes.Load(key)
	if !isCached {
		return nil, nil, row.ErrUnknownColumns
	}
	return decodeFeatures(cached.(*schema.Index), group)
}

func decodeFeatures(index *schema.Index, group *genpinv1.FeatureGroup) ([]*genpinv1.Column, []row.Cell, error) {
	known := index.GetGroup(group.Name)
	if known == nil {
		return nil, nil, fmt.Errorf("genpin: feature group %q: %w", group.Name, row.ErrUnknownColumns)
	}
	cells, err := row.Decode(nil, known.Columns, group.PackedRow)
	if err != nil {
		return nil, nil, fmt.Errorf("genpin: feature group %q: %w", group.Name, err)
	}
	return known.Columns, cells, nil
}
