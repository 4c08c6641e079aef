package client

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
)

const discoveryTestTimeout = 20 * time.Second

// discoveryServer is a gateway that lists outboxAddress, and an outbox node of its fakeCluster.
type discoveryServer struct {
	*fakeCluster
	address       string
	outboxAddress atomic.Value
	// fault, if set, handles every call instead of the services.
	fault atomic.Pointer[serverFault]
}

type serverFault func(context.Context) error

func returnUnavailable(context.Context) error { return status.Error(codes.Unavailable, "no backend") }

func returnIdentityMismatch(context.Context) error {
	return apierror.New(apierror.IdentityMismatch, "the node belongs to another cluster")
}

func blockUntilCanceled(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func (s *discoveryServer) setFault(fault serverFault) { s.fault.Store(&fault) }

func (s *discoveryServer) GetEndpoints(context.Context, *genpinv1.GetEndpointsRequest) (*genpinv1.Endpoints, error) {
	return &genpinv1.Endpoints{ClusterId: "test", OutboxAddresses: []string{s.outboxAddress.Load().(string)}}, nil
}

func (*discoveryServer) Append(context.Context, *genpinv1.AppendRequest) (*genpinv1.AppendResponse, error) {
	return &genpinv1.AppendResponse{Generation: 1}, nil
}

func (*discoveryServer) ListItems(_ *genpinv1.ListItemsRequest, stream genpinv1.AppendService_ListItemsServer) error {
	return stream.Send(&genpinv1.ListItemsResponse{ShardCount: 1})
}

// faultyStream applies the server's fault to responses, so an open stream saves a request and loses its receipt.
type faultyStream struct {
	grpc.ServerStream
	server *discoveryServer
}

func (s faultyStream) SendMsg(message any) error {
	if fault := s.server.fault.Load(); fault != nil {
		return (*fault)(s.Context())
	}
	return s.ServerStream.SendMsg(message)
}

func startDiscoveryServer(t *testing.T, cluster *fakeCluster) *discoveryServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	s := &discoveryServer{fakeCluster: cluster, address: listener.Addr().String()}
	server := grpc.NewServer(
		grpc.UnknownServiceHandler(func(any, grpc.ServerStream) error { return nil }),
		grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
			if fault := s.fault.Load(); fault != nil {
				return nil, (*fault)(ctx)
			}
			return handler(ctx, request)
		}),
		grpc.StreamInterceptor(func(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
			if fault := s.fault.Load(); fault != nil {
				return (*fault)(stream.Context())
			}
			return handler(service, faultyStream{stream, s})
		}))
	genpinv1.RegisterReadServiceServer(server, s)
	genpinv1.RegisterAppendServiceServer(server, s)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return s
}

// discoveryFixture has a producer that has saved the transaction "a" through oldOutbox.
type discoveryFixture struct {
	ctx                           context.Context
	cluster                       *fakeCluster
	gateway, oldOutbox, newOutbox *discoveryServer
	client                        *Client
	producer                      *Producer
}

func newDiscoveryFixture(t *testing.T) *discoveryFixture {
	ctx, cancel := context.WithTimeout(t.Context(), discoveryTestTimeout)
	t.Cleanup(cancel)
	cluster := &fakeCluster{}
	f := &discoveryFixture{
		ctx: ctx, cluster: cluster,
		gateway: startDiscoveryServer(t, cluster), oldOutbox: startDiscoveryServer(t, cluster), newOutbox: startDiscoveryServer(t, cluster),
	}
	f.gateway.outboxAddress.Store(f.oldOutbox.address)
	var err error
	f.client, err = New(Options{Gateways: []string{f.gateway.address}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, f.client.Close()) })
	f.producer, err = f.client.OpenProducer(ctx, "stream")
	require.NoError(t, err)
	t.Cleanup(f.producer.Close)
	require.NoError(t, f.appendTransaction("a"))
	return f
}

func (f *discoveryFixture) appendTransaction(nodeID string) error {
	_, err := f.producer.Append(f.ctx, newDeleteEvents(nodeID), nil)
	return err
}

func TestProducerFollowsAMovedOutbox(t *testing.T) {
	for name, fault := range map[string]serverFault{"unavailable": returnUnavailable, "silent": blockUntilCanceled, "other cluster": returnIdentityMismatch} {
		t.Run(name, func(t *testing.T) {
			f := newDiscoveryFixture(t)
			f.gateway.outboxAddress.Store(f.newOutbox.address)
			f.oldOutbox.setFault(fault)
			require.NoError(t, f.appendTransaction("b"))
			require.NoError(t, f.appendTransaction("c"))
			f.cluster.mutex.Lock()
			defer f.cluster.mutex.Unlock()
			require.Equal(t, "abc", strings.Join(f.cluster.nodeIDs, ""))
		})
	}
}

func TestCallsFollowAMovedOutbox(t *testing.T) {
	for name, call := range map[string]func(context.Context, *Client) error{
		"GetStream": func(ctx context.Context, c *Client) error { _, err := c.GetStream(ctx, "stream"); return err },
		"Append":    func(ctx context.Context, c *Client) error { _, err := c.Append(ctx); return err },
		"ListItems": func(ctx context.Context, c *Client) error {
			return c.ListItems(ctx, genpinv1.Store_STORE_GRAPH, 0, nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDiscoveryFixture(t)
			f.producer.Close()
			f.gateway.outboxAddress.Store(f.newOutbox.address)
			f.oldOutbox.setFault(returnUnavailable)
			require.NoError(t, call(f.ctx, f.client))
		})
	}
}

func TestFailedAddressRefreshIsRepeated(t *testing.T) {
	f := newDiscoveryFixture(t)
	f.gateway.outboxAddress.Store(f.newOutbox.address)
	f.gateway.setFault(func(ctx context.Context) error {
		f.gateway.fault.Store(nil)
		return returnIdentityMismatch(ctx)
	})
	f.oldOutbox.setFault(returnUnavailable)
	require.NoError(t, f.appendTransaction("b"))
}

func TestProducerRetriesWithoutAGateway(t *testing.T) {
	f := newDiscoveryFixture(t)
	f.gateway.setFault(func(ctx context.Context) error {
		f.oldOutbox.fault.Store(nil)
		return blockUntilCanceled(ctx)
	})
	f.oldOutbox.setFault(returnUnavailable)
	require.NoError(t, f.appendTransaction("b"))
}

func TestProducerFailsIfTheGatewayBelongsToAnotherClusterToo(t *testing.T) {
	f := newDiscoveryFixture(t)
	f.gateway.setFault(returnIdentityMismatch)
	f.oldOutbox.setFault(returnIdentityMismatch)
	err := f.appendTransaction("b")
	require.Equal(t, apierror.IdentityMismatch, apierror.GetReason(err))
	require.ErrorIs(t, err, ErrOutcomeUnknown)
}
