package node

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/direct"
	"github.com/bilmora/genpin/internal/security"
)

// Health checks need no credentials, so they have their own limits.
const (
	maxHealthRequestBytes       = 1 << 10
	maxHealthCallsPerConnection = 64
)

// healthCalls counts the running health calls without credentials of each connection.
type healthCalls struct {
	node   *Node
	mutex  sync.Mutex
	counts map[net.Conn]int
}

// newHealthServiceDescription returns gRPC's health service with the limits above.
func (n *Node) newHealthServiceDescription() *grpc.ServiceDesc {
	calls := &healthCalls{node: n, counts: map[net.Conn]int{}}
	service := grpc_health_v1.Health_ServiceDesc
	service.Methods, service.Streams = slices.Clone(service.Methods), slices.Clone(service.Streams)
	for index, method := range service.Methods {
		service.Methods[index].Handler = func(server any, ctx context.Context, _ func(any) error, interceptor grpc.UnaryServerInterceptor) (response any, err error) {
			err = calls.runCall(ctx, func() error {
				response, err = method.Handler(server, ctx, func(request any) error { return readHealthRequest(ctx, request) }, interceptor)
				return err
			})
			return response, err
		}
	}
	for index, method := range service.Streams {
		service.Streams[index].Handler = func(server any, stream grpc.ServerStream) error {
			return calls.runCall(stream.Context(), func() error { return method.Handler(server, healthStream{stream}) })
		}
	}
	return &service
}

func (c *healthCalls) runCall(ctx context.Context, handle func() error) error {
	headers, _ := metadata.FromIncomingContext(ctx)
	if _, err := c.node.Authorizer.Authorize(security.ScopeAny, getTLSState(ctx), getHeader(headers, "authorization")); err == nil {
		return handle()
	}
	connection := direct.GetConnection(ctx)
	defer c.addToCount(connection, -1)
	if c.addToCount(connection, 1) > maxHealthCallsPerConnection {
		return apierror.New(apierror.Overloaded, "this connection already has %d health calls", maxHealthCallsPerConnection)
	}
	return handle()
}

func (c *healthCalls) addToCount(connection net.Conn, delta int) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	count := c.counts[connection] + delta
	c.counts[connection] = count
	if count == 0 {
		delete(c.counts, connection)
	}
	return count
}

type healthStream struct{ grpc.ServerStream }

func (s healthStream) RecvMsg(request any) error { return readHealthRequest(s.Context(), request) }

// transportReader is the part of gRPC's transport stream that yields the bytes of a call.
type transportReader interface {
	ReadMessageHeader(header []byte) error
	Read(byteCount int) (mem.BufferSlice, error)
}

// readHealthRequest replaces RecvMsg, which buffers and decompresses a message up to the one limit that a gRPC server
// has for all methods. It also awaits the end of the request, so that a long call cannot buffer further data.
func readHealthRequest(ctx context.Context, request any) error {
	reader := grpc.ServerTransportStreamFromContext(ctx).(transportReader)
	var header [5]byte // the compression flag and the length
	if err := reader.ReadMessageHeader(header[:]); err != nil {
		return apierror.New(apierror.InvalidArgument, "cannot read the health request: %v", err)
	}
	size := int(binary.BigEndian.Uint32(header[1:]))
	if size > maxHealthRequestBytes {
		return apierror.NewLimitExceeded("request", size, maxHealthRequestBytes, "bytes")
	}
	if header[0] != 0 {
		return apierror.New(apierror.InvalidArgument, "a health request must not be compressed")
	}
	data, err := reader.Read(size)
	defer data.Free()
	if err != nil || !errors.Is(reader.ReadMessageHeader(header[:1]), io.EOF) {
		return apierror.New(apierror.InvalidArgument, "a health request must be one complete message")
	}
	return codec{}.Unmarshal(data, request)
}
