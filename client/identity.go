package client

import (
	"context"
	"path"
	"strings"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
)

// clusterIDHeader makes a server of another cluster refuse the call.
const clusterIDHeader = "genpin-cluster-id"

// clusterIdentity keeps all calls of a client in one cluster: that of Options.ClusterID, or else that of the first
// server that answers.
type clusterIdentity struct{ id atomic.Pointer[string] }

func newClusterIdentity(clusterID string) *clusterIdentity {
	identity := &clusterIdentity{}
	identity.adoptID(clusterID)
	return identity
}

func (i *clusterIdentity) adoptID(clusterID string) {
	if clusterID != "" {
		i.id.CompareAndSwap(nil, &clusterID)
	}
}

// addHeader asks the server for its cluster if the client knows none yet.
func (i *clusterIdentity) addHeader(ctx context.Context, connection *grpc.ClientConn, method string) (context.Context, error) {
	if !strings.HasPrefix(method, "/genpin.") {
		return ctx, nil
	}
	if i.id.Load() == nil && method != genpinv1.ReadService_GetEndpoints_FullMethodName {
		if err := i.fetchID(ctx, connection); err != nil {
			return nil, err
		}
	}
	if id := i.id.Load(); id != nil {
		ctx = metadata.AppendToOutgoingContext(ctx, clusterIDHeader, *id)
	}
	return ctx, nil
}

func (i *clusterIdentity) fetchID(ctx context.Context, connection *grpc.ClientConn) error {
	// A stream has no deadline of its own.
	callContext, cancel := context.WithTimeout(ctx, maxProbeTimeout)
	defer cancel()
	_, err := genpinv1.NewReadServiceClient(connection).GetEndpoints(callContext, &genpinv1.GetEndpointsRequest{})
	switch code := status.Code(err); {
	case code == codes.Unimplemented:
		// The server is of another role, and will refuse the call itself.
		return nil
	case code == codes.DeadlineExceeded && ctx.Err() == nil:
		return status.Errorf(codes.Unavailable, "%s does not answer", getAddress(connection))
	}
	return err
}

func getAddress(connection *grpc.ClientConn) string { return path.Base(connection.Target()) }

func (i *clusterIdentity) interceptCall(ctx context.Context, method string, request, response any, connection *grpc.ClientConn,
	invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	ctx, err := i.addHeader(ctx, connection, method)
	if err != nil {
		return err
	}
	if err := invoke(ctx, method, request, response, connection, options...); err != nil {
		return err
	}
	if endpoints, ok := response.(*genpinv1.Endpoints); ok {
		i.adoptID(endpoints.ClusterId)
		if id := i.id.Load(); id != nil && *id != endpoints.ClusterId {
			// A concurrent call has reached another cluster first.
			return apierror.New(apierror.IdentityMismatch, "the node at %s belongs to cluster %q, not %q", getAddress(connection), endpoints.ClusterId, *id)
		}
	}
	return nil
}

func (i *clusterIdentity) interceptStream(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn,
	method string, open grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	ctx, err := i.addHeader(ctx, connection, method)
	if err != nil {
		return nil, err
	}
	return open(ctx, description, connection, method, options...)
}
