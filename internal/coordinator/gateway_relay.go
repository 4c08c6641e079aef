package coordinator

import (
	"context"

	"google.golang.org/grpc"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/node"
)

// A follower relays the calls of a gateway that does not reach the leader. It passes each message on and keeps nothing,
// so the gateway gets the leader's own answers, only later. See journal/bugs/bug-k1395-gateway-cut-from-the-leader.md.

// canRelay is false while the leader may be of a release that would take a relayed call for the follower's own.
func (c *coordinator) canRelay() bool {
	return c.leadership.Load() == nil && c.node.GetFormatVersion() >= format.V5
}

// relayCall passes the responses of the call that startCall makes at the leader on to stream, until the leader changes.
func relayCall[Response any](
	c *coordinator, stream grpc.ServerStreamingServer[Response],
	startCall func(context.Context, context.CancelFunc, genpinv1.CoordinatorServiceClient) (grpc.ServerStreamingClient[Response], error),
) error {
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	leader := c.waitForLeader(ctx)
	if leader.ID == 0 || leader.Name == c.node.Name {
		return c.newNotLeaderError()
	}
	go c.cancelAtLeaderChange(ctx, cancel, leader.Name)
	connection, err := c.node.DialNode(leader.Name, leader.Address)
	if err != nil {
		return err
	}
	call, err := startCall(ctx, cancel, genpinv1.NewCoordinatorServiceClient(connection))
	for err == nil {
		var response *Response
		if response, err = call.Recv(); err == nil {
			err = stream.Send(response)
		}
	}
	// The leader's error could make the gateway mistake this member for another node.
	return c.newNotLeaderError()
}

func (c *coordinator) relayConfirm(request *genpinv1.ConfirmRequest, stream genpinv1.CoordinatorService_ConfirmServer) error {
	gateway := node.GetCallerName(stream.Context())
	return relayCall(c, stream, func(
		ctx context.Context, cancel context.CancelFunc, leader genpinv1.CoordinatorServiceClient,
	) (grpc.ServerStreamingClient[genpinv1.ConfirmResponse], error) {
		call, err := leader.Confirm(ctx)
		if err != nil {
			return nil, err
		}
		// This goroutine ends after the handler, because only the handler's return interrupts RecvMsg.
		go func() {
			defer cancel()
			for {
				request.MayRelay, request.RelayedGateway = false, gateway
				if call.Send(request) != nil || stream.RecvMsg(request) != nil {
					return
				}
			}
		}()
		return call, nil
	})
}

func (c *coordinator) relayPublications(stream genpinv1.CoordinatorService_WatchPublicationsServer) error {
	return relayCall(c, stream, func(
		ctx context.Context, _ context.CancelFunc, leader genpinv1.CoordinatorServiceClient,
	) (grpc.ServerStreamingClient[genpinv1.PublicationUpdate], error) {
		return leader.WatchPublications(ctx, &genpinv1.WatchPublicationsRequest{})
	})
}
