package retries_test

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/emptypb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
)

// opaqueMessage keeps the fields of any message as unknown ones.
type opaqueMessage = emptypb.Empty

// interception fails the first attempt of method that asks for a change, after it has passed the request to onAttempt.
type interception struct {
	method    string
	onAttempt func(request *opaqueMessage)
}

// proxy forwards gRPC calls to an outbox node or a gateway.
type proxy struct {
	address         string
	outbox, gateway *grpc.ClientConn
	interception    atomic.Pointer[interception]
}

func startProxy(t *testing.T, outbox, gateway *grpc.ClientConn) *proxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	p := &proxy{address: listener.Addr().String(), outbox: outbox, gateway: gateway}
	server := grpc.NewServer(grpc.UnknownServiceHandler(p.handleCall))
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return p
}

// isVersionRead reports whether request is the call with which a client reads the version for its change.
func isVersionRead(method string, request *opaqueMessage) bool {
	encoded := request.ProtoReflect().GetUnknown()
	var move genpinv1.MoveShardsRequest
	return method == genpinv1.AdminService_ExtendSchema_FullMethodName && len(encoded) == 0 ||
		method == genpinv1.AdminService_MoveShards_FullMethodName && move.UnmarshalVT(encoded) == nil && move.DryRun
}

func (p *proxy) handleCall(_ any, call grpc.ServerStream) error {
	method, _ := grpc.MethodFromServerStream(call)
	for {
		request := &opaqueMessage{}
		if err := call.RecvMsg(request); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		armed := p.interception.Load()
		if armed != nil && armed.method == method && !isVersionRead(method, request) && p.interception.CompareAndSwap(armed, nil) {
			armed.onAttempt(request)
			return apierror.New(apierror.NotLeader, "the proxy has intercepted this attempt")
		}
		headers, _ := metadata.FromIncomingContext(call.Context())
		response, err := p.deliverRequest(metadata.NewOutgoingContext(call.Context(), headers), method, request)
		if err == nil {
			err = call.SendMsg(response)
		}
		if err != nil {
			return err
		}
	}
}

// deliverRequest makes one call with one request, and returns its first response.
func (p *proxy) deliverRequest(ctx context.Context, method string, request *opaqueMessage) (*opaqueMessage, error) {
	connection := p.gateway
	if strings.Contains(method, "AppendService") {
		connection = p.outbox
	}
	response := &opaqueMessage{}
	return response, connection.Invoke(ctx, method, request, response)
}
