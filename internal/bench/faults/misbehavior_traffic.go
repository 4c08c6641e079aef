package faults

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/bench"
	"github.com/bilmora/genpin/internal/bench/source"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/internal/wire/fieldnumber"
)

// The clients in this file take no results, send too many reads, or send requests above the limits.
const (
	stalledPageCount    = 8
	stalledRequestCount = 90
	stalledHTTPCount    = 100

	// The waiting reads are half the load's rate, and at least enough to fill a gateway's limits within their timeout.
	minWaitingReadRate = 2000
	waitingReadPeriod  = 10 * time.Millisecond
	// The graph reads that they must not harm come from this many callers, each one every waitingReadPeriod.
	graphCallerCount = 8

	oversizedAppendBytes = 61 << 20
	nestedAppendBytes    = 2 << 20
)

// prepareStalledStream asks each gateway for large pages that it never receives, and then sends requests of 3.2 MiB.
func (o *offender) prepareStalledStream(ctx context.Context) (offense, error) {
	random := source.Random(o.random.Uint64())
	large := o.Dataset.BuildRequest(o.Dataset.DrawQuery(&random))
	values := make([]string, limits.MaxFilterValues)
	for i := range values {
		values[i] = fmt.Sprintf("%049d", i)
	}
	large.Documents.Filters = []*genpinv1.LabelFilter{{Name: source.ModelName, Values: values}}
	return func(ctx context.Context, end <-chan struct{}) error {
		requests := slices.Repeat([]*genpinv1.GetContextRequest{o.newWalkRequest(largeRootID, 1)}, stalledPageCount)
		requests = append(requests, slices.Repeat([]*genpinv1.GetContextRequest{large}, stalledRequestCount)...)
		return runConcurrently(len(o.Config.Gateways), func(gateway int) error {
			connection, err := o.DialGRPC(o.getGateway(gateway))
			if err != nil {
				return err
			}
			defer connection.Close()
			stream, err := genpinv1.NewReadServiceClient(connection).StreamContexts(o.AddToken(ctx))
			if err != nil {
				return err
			}
			go sendRequests(stream, requests)
			return wait.Receive(ctx, end)
		})
	}, o.writeLargeChildren(ctx)
}

// sendRequests ends early if the gateway ends the stream, which it may.
func sendRequests(stream genpinv1.ReadService_StreamContextsClient, requests []*genpinv1.GetContextRequest) {
	for i, request := range requests {
		item := &genpinv1.ContextRequest{Id: uint64(i + 1), TimeoutMs: uint32(limits.MaxReadTimeout.Milliseconds()), Request: request}
		if stream.Send(&genpinv1.ContextRequestBatch{Requests: []*genpinv1.ContextRequest{item}}) != nil {
			return
		}
	}
}

// prepareStalledHTTP asks for large pages on many connections, and reads none of the bodies.
func (o *offender) prepareStalledHTTP(ctx context.Context) (offense, error) {
	return func(ctx context.Context, end <-chan struct{}) error {
		body, err := protojson.Marshal(o.newWalkRequest(largeRootID, 1))
		if err != nil {
			return err
		}
		httpClient := o.NewHTTPClient()
		defer httpClient.CloseIdleConnections()
		return runConcurrently(stalledHTTPCount, func(index int) error {
			request, err := o.NewHTTPRequest(ctx, o.getGateway(index), "/v1/context", body)
			if err != nil {
				return err
			}
			// The gateway may refuse the read or close the connection.
			if response, err := httpClient.Do(request); err == nil {
				defer response.Body.Close()
			}
			return wait.Receive(ctx, end)
		})
	}, o.writeLargeChildren(ctx)
}

// prepareWaitingReads sends session reads for a generation that cannot be published while a shard is down. Beside them
// it sends reads that need only the graph, none of which may fail.
func (o *offender) prepareWaitingReads(ctx context.Context) (offense, error) {
	receipt, err := o.client.Append(ctx, newNodeEvent(foreignPrefix+"session", 0))
	if err != nil {
		return nil, err
	}
	random := source.Random(o.random.Uint64())
	request := o.Dataset.BuildRequest(o.Dataset.DrawQuery(&random))
	request.SessionToken = receipt.SessionToken
	read := client.EncodedRead{Request: request, Timeout: limits.DefaultReadTimeout, Callback: func([]byte, error) {}}
	rate := max(o.GetReadRate()/2, minWaitingReadRate)
	reads := slices.Repeat([]client.EncodedRead{read}, int(rate*waitingReadPeriod.Seconds()))
	return func(ctx context.Context, end <-chan struct{}) error {
		return runConcurrently(graphCallerCount+1, func(caller int) error {
			return repeatUntil(ctx, end, func(index int) error {
				if caller == graphCallerCount {
					o.client.GetEncodedContexts(reads...)
					return nil
				}
				return o.readGraph(index*graphCallerCount + caller)
			})
		})
	}, nil
}

func (o *offender) readGraph(queryIndex int) error {
	read := o.newRead(queryIndex)
	outcome := o.SendRead(bench.Read{Query: source.Query{Customer: read.Query.Customer}, Timeout: read.Timeout})
	if outcome.Err != nil {
		return fmt.Errorf("a read of another client that needs only the graph: %w", outcome.Err)
	}
	o.recordFigure("slowest_graph_read_ms", outcome.Latency.Seconds()*1000)
	return nil
}

// repeatUntil calls run every waitingReadPeriod until it fails or end is closed.
func repeatUntil(ctx context.Context, end <-chan struct{}, run func(index int) error) error {
	ticker := time.NewTicker(waitingReadPeriod)
	defer ticker.Stop()
	for index := 0; ; index++ {
		if err := run(index); err != nil {
			return err
		}
		select {
		case <-ticker.C:
		case <-end:
			return ctx.Err()
		}
	}
}

// prepareOversizedAppends sends appends with too many events, and with too deeply nested properties, as JSON and as protobuf.
func (o *offender) prepareOversizedAppends(context.Context) (offense, error) {
	const nestedLevel = `{"a":`
	levelCount := nestedAppendBytes / len(nestedLevel+"}")
	nestedProperties := strings.Repeat(nestedLevel, levelCount) + "1" + strings.Repeat("}", levelCount)
	jsonBodies := [][]byte{
		[]byte(`{"transactions":[{"events":[` + strings.Repeat("{},", oversizedAppendBytes/3) + `{}]}]}`),
		[]byte(`{"transactions":[{"events":[{"put_node":{"id":"` + foreignPrefix + `nested","type":"foreign","properties":` + nestedProperties + `}}]}]}`),
	}
	messages := [][]byte{encodeEmptyEvents(oversizedAppendBytes), encodeEmptyEvents(limits.MaxAppendRequestBytes - 16), encodeNestedNode()}
	return func(ctx context.Context, _ <-chan struct{}) error {
		outbox := o.Config.ListOutboxNodes()[0]
		httpClient := o.NewHTTPClient()
		defer httpClient.CloseIdleConnections()
		for _, body := range jsonBodies {
			err := o.checkRefusal("JSON", len(body), func() error {
				return o.PostJSON(ctx, httpClient, outbox, "/v1/append", body, func([]byte) error { return nil })
			})
			if err != nil {
				return err
			}
		}
		connection, err := o.DialGRPC(outbox)
		if err != nil {
			return err
		}
		defer connection.Close()
		for _, encoded := range messages {
			err = cmp.Or(err, o.checkRefusal("protobuf", len(encoded), func() error { return o.sendEncodedAppend(ctx, connection, encoded) }))
		}
		return err
	}, nil
}

func (o *offender) sendEncodedAppend(ctx context.Context, connection *grpc.ClientConn, encoded []byte) error {
	return connection.Invoke(o.AddToken(ctx), genpinv1.AppendService_Append_FullMethodName, encoded, nil, grpc.ForceCodecV2(encodedRequestCodec{}))
}

// encodedRequestCodec sends a []byte without copying it, and discards the response. A copy of 61 MiB cannot be preempted,
// so a garbage collection would stop the load for as long as it takes.
type encodedRequestCodec struct{}

func (encodedRequestCodec) Name() string { return "proto" }

func (encodedRequestCodec) Marshal(encoded any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(encoded.([]byte))}, nil
}

func (encodedRequestCodec) Unmarshal(mem.BufferSlice, any) error { return nil }

func (o *offender) checkRefusal(format string, byteCount int, send func() error) error {
	defer o.recordCall(time.Now())
	err := send()
	if reason := apierror.GetReason(err); reason != apierror.LimitExceeded && reason != apierror.InvalidArgument {
		return fmt.Errorf("an invalid append of %d bytes of %s got %q: expected LIMIT_EXCEEDED or INVALID_ARGUMENT", byteCount, format, fmt.Sprint(err))
	}
	return nil
}

func encodeField(number protowire.Number, content []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), content)
}

// encodeEmptyEvents returns an AppendRequest of about byteCount bytes.
func encodeEmptyEvents(byteCount int) []byte {
	event := encodeField(fieldnumber.TransactionEvents, nil)
	return encodeField(fieldnumber.AppendRequestTransactions, bytes.Repeat(event, byteCount/len(event)))
}

// encodeNestedNode returns an AppendRequest of nestedAppendBytes, whose one property is a list within a list, and so on.
// It builds the value backwards, from the innermost list.
func encodeNestedNode() []byte {
	var reversed []byte
	for len(reversed) < nestedAppendBytes {
		for _, number := range []protowire.Number{fieldnumber.ListValueValues, fieldnumber.ValueListValue} {
			header := protowire.AppendVarint(protowire.AppendTag(nil, number, protowire.BytesType), uint64(len(reversed)))
			slices.Reverse(header)
			reversed = append(reversed, header...)
		}
	}
	slices.Reverse(reversed)
	node, _ := (&genpinv1.PutNode{Id: foreignPrefix + "nested", Type: "foreign"}).MarshalVT() // strings cannot fail
	node = append(node, encodeField(fieldnumber.PutNodeProperties, encodeField(fieldnumber.StructFields, encodeField(fieldnumber.FieldsEntryValue, reversed)))...)
	return encodeField(fieldnumber.AppendRequestTransactions, encodeField(fieldnumber.TransactionEvents, encodeField(fieldnumber.EventPutNode, node)))
}
