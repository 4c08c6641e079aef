package recorder

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	genpin "github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/test/audit/history"
)

const (
	callTimeout  = 1500 * time.Millisecond
	retryDelay   = 20 * time.Millisecond
	httpFraction = 0.1
	// goClientFraction of the unary reads use the Go client.
	goClientFraction = 0.3
)

// Endpoint is a gateway or an outbox node.
type Endpoint struct {
	Name, Address, HTTPAddress string
}

type connection struct {
	Endpoint
	*grpc.ClientConn
}

// bearerToken authorizes each gRPC call. A cluster without TLS ignores it.
type bearerToken string

func (t bearerToken) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{"authorization": "Bearer " + string(t)}, nil
}

func (bearerToken) RequireTransportSecurity() bool { return false }

func (r *Recorder) dialEndpoints(endpoints []Endpoint) ([]connection, error) {
	transportCredentials := insecure.NewCredentials()
	if r.TLS != nil {
		transportCredentials = credentials.NewTLS(r.TLS)
	}
	var connections []connection
	for _, endpoint := range endpoints {
		clientConnection, err := grpc.NewClient("passthrough:///"+endpoint.Address,
			grpc.WithContextDialer(r.Dial),
			grpc.WithTransportCredentials(transportCredentials),
			grpc.WithPerRPCCredentials(bearerToken(r.Token)),
			grpc.WithConnectParams(grpc.ConnectParams{
				Backoff:           backoff.Config{BaseDelay: retryDelay, Multiplier: 1.5, MaxDelay: 200 * time.Millisecond},
				MinConnectTimeout: callTimeout,
			}))
		if err != nil {
			return connections, fmt.Errorf("dial %s: %w", endpoint.Name, err)
		}
		connections = append(connections, connection{endpoint, clientConnection})
	}
	return connections, nil
}

// routes has the gRPC method and, for a POST route, the HTTP path of each unary method.
var routes = map[history.Method]struct {
	grpcMethod, httpPath string
	isGateway            bool
}{
	history.Append:             {genpinv1.AppendService_Append_FullMethodName, "/v1/append", false},
	history.OpenStream:         {genpinv1.AppendService_OpenStream_FullMethodName, "/v1/streams/open", false},
	history.GetStream:          {genpinv1.AppendService_GetStream_FullMethodName, "", false},
	history.DeleteStream:       {genpinv1.AppendService_DeleteStream_FullMethodName, "/v1/streams/delete", false},
	history.CreateSourceMarker: {genpinv1.AppendService_CreateSourceMarker_FullMethodName, "/v1/source-marker", false},
	history.BeginBackfill:      {genpinv1.AppendService_BeginBackfill_FullMethodName, "/v1/backfills/begin", false},
	history.StageBackfillChunk: {genpinv1.AppendService_StageBackfillChunk_FullMethodName, "/v1/backfills/stage", false},
	history.EndBackfill:        {genpinv1.AppendService_EndBackfill_FullMethodName, "/v1/backfills/end", false},
	history.ExtendSchema:       {genpinv1.AdminService_ExtendSchema_FullMethodName, "/v1/schema", true},
	history.OpenCluster:        {genpinv1.AdminService_OpenCluster_FullMethodName, "/v1/open", true},
	history.GetContext:         {genpinv1.ReadService_GetContext_FullMethodName, "/v1/context", true},
}

// callOnce sends request to a random node over a random transport, and records the attempt.
func (c *client) callOnce(method history.Method, request, response proto.Message, timeout time.Duration) *history.Error {
	route, connections := routes[method], c.outboxNodes
	if route.isGateway {
		connections = c.gateways
	}
	target := pickElement(c.random, connections)
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	sent := c.writer.GetTime()
	var err error
	switch {
	case route.httpPath != "" && c.drawChance(httpFraction):
		err = c.postJSON(ctx, target.HTTPAddress+route.httpPath, request, response)
	case method == history.GetContext && c.drawChance(goClientFraction):
		target.Name = goClientName
		var result *genpinv1.GetContextResponse
		result, err = c.goClient.GetContext(ctx, request.(*genpinv1.GetContextRequest))
		proto.Reset(response)
		proto.Merge(response, result)
	default:
		err = target.Invoke(ctx, route.grpcMethod, request, response)
	}
	failure := convertError(err)
	c.writer.WriteCall(method, target.Name, sent, removePadding(request), response, failure)
	return failure
}

// callUntilSuccess repeats a request until it succeeds or ctx ends.
func (c *client) callUntilSuccess(ctx context.Context, method history.Method, request, response proto.Message) error {
	for {
		failure := c.callOnce(method, request, response, callTimeout)
		if failure == nil {
			return nil
		}
		if wait.Sleep(ctx, retryDelay) != nil {
			return fmt.Errorf("%s did not succeed: %w", method, failure)
		}
	}
}

func (r *Recorder) postJSON(ctx context.Context, addressAndPath string, request, response proto.Message) error {
	url := "http://" + addressAndPath
	if r.TLS != nil {
		url = "https://" + addressAndPath
	}
	body, err := protojson.Marshal(request)
	if err != nil {
		return err
	}
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	httpRequest.Header.Set("Authorization", "Bearer "+r.Token)
	httpResponse, err := r.httpClient.Do(httpRequest)
	if err != nil {
		return status.Error(codes.Unavailable, err.Error())
	}
	defer httpResponse.Body.Close()
	if body, err = io.ReadAll(httpResponse.Body); err != nil {
		return status.Error(codes.Unavailable, err.Error())
	}
	if httpResponse.StatusCode == http.StatusOK {
		return protojson.Unmarshal(body, response)
	}
	var failure statuspb.Status
	if err := protojson.Unmarshal(body, &failure); err != nil || failure.Code == 0 {
		return fmt.Errorf("HTTP status %d with a body that is not an error status: %q", httpResponse.StatusCode, body)
	}
	return status.ErrorProto(&failure)
}

func convertError(err error) *history.Error {
	if err == nil {
		return nil
	}
	converted, isStatus := status.FromError(err)
	if !isStatus {
		converted = status.FromContextError(err)
	}
	failure := &history.Error{Code: converted.Code(), Message: converted.Message()}
	failure.IsOutcomeUnknown = errors.Is(err, genpin.ErrOutcomeUnknown)
	for _, detail := range converted.Details() {
		if info, ok := detail.(*errdetails.ErrorInfo); ok {
			failure.Reason, failure.Metadata = info.Reason, info.Metadata
		}
	}
	return failure
}

func convertResultError(failure *genpinv1.Error) *history.Error {
	if failure == nil {
		return nil
	}
	return &history.Error{Code: codes.Code(failure.Code), Reason: failure.Reason, Message: failure.Message, Metadata: failure.Metadata}
}

// newUnknownOutcome is the result of a request whose stream ended before its response.
func newUnknownOutcome() *history.Error {
	return &history.Error{Code: codes.Unavailable, Message: "the stream ended before the response"}
}
