package router

import (
	"context"
	"strconv"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// hopCountHeader counts how often a call was forwarded: to its set, then to the leader.
	hopCountHeader = "genpin-hop-count"
	maxHopCount    = 2
)

// ForwardFunc calls member. The call may outlive the function; it ends with ctx.
type ForwardFunc[T any] func(ctx context.Context, member string, connection *grpc.ClientConn) (T, error)

// Call runs local on the leader of target, and forward on any other node. It repeats them only
// after NOT_LEADER, which guarantees that the attempt had no effect.
func Call[T any](ctx context.Context, target *Route, local func() (T, error), forward ForwardFunc[T]) (result T, err error) {
	for start := time.Now(); ; {
		target.verifyGuess(ctx)
		member, _ := target.WatchLeader()
		hopCount := 0
		if member == target.router.node.Name {
			result, err = local()
		} else if hopCount = getHopCount(ctx); member == "" || hopCount >= maxHopCount {
			err = target.NewNotLeader()
		} else {
			var connection *grpc.ClientConn
			if connection, err = target.ConnectToMember(ctx, member); err == nil {
				result, err = forward(metadata.AppendToOutgoingContext(ctx, hopCountHeader, strconv.Itoa(hopCount+1)), member, connection)
			}
			if err != nil {
				target.RecordFailure(member, err)
			} else {
				target.answerTime.Set(time.Now())
			}
		}
		// A node that is out of contact fails at once, so that the caller tries another.
		profile := target.router.node.Timing
		isInContact := target.router.GetContactAge() <= profile.GetContactTimeout()
		mayRetry := hopCount < maxHopCount && time.Since(start) < profile.GetLeaderTimeout() && isInContact
		err = target.ConvertError(ctx, err)
		if apierror.GetReason(err) != apierror.NotLeader || !mayRetry || wait.Sleep(ctx, RetryInterval) != nil {
			return result, err
		}
	}
}

// CallUnary is Call for a unary method. It also returns the address of the node that it forwarded to, if any.
func CallUnary[Client, Request, Response any](
	ctx context.Context, target *Route, request Request, local func() (Response, error),
	newClient func(grpc.ClientConnInterface) Client, method func(Client, context.Context, Request, ...grpc.CallOption) (Response, error),
) (response Response, address string, err error) {
	callLocally := func() (Response, error) {
		address = ""
		return local()
	}
	response, err = Call(ctx, target, callLocally, func(ctx context.Context, member string, connection *grpc.ClientConn) (Response, error) {
		ctx, cancel := target.BindToLeader(ctx, member, connection)
		defer cancel()
		address = target.GetAddress(member)
		target.router.forwardedRequests.Inc()
		return method(newClient(connection), ctx, request)
	})
	return response, address, err
}

func getHopCount(ctx context.Context) int {
	values := metadata.ValueFromIncomingContext(ctx, hopCountHeader)
	if len(values) == 0 {
		return 0
	}
	count, _ := strconv.Atoi(values[0])
	return max(count, 0)
}

// ResetHopCount returns a context for a new call that this node makes on its own behalf.
func ResetHopCount(ctx context.Context) context.Context { return metadata.NewIncomingContext(ctx, nil) }

// Client has the services of an outbox node that other outbox nodes call.
type Client struct {
	genpinv1.OutboxServiceClient
	outboxpb.OutboxPeerServiceClient
}

// CallOnce makes one call to the presumed leader of target, on this node's own behalf.
func CallOnce[T any](target *Route, call func(Client) (T, error)) (result T, err error) {
	member, _ := target.WatchLeader()
	connection, err := target.router.node.Dial(member)
	if err == nil {
		result, err = call(Client{genpinv1.NewOutboxServiceClient(connection), outboxpb.NewOutboxPeerServiceClient(connection)})
	}
	if err != nil {
		target.RecordFailure(member, err)
	}
	return result, err
}
