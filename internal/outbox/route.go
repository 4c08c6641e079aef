package outbox

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/replication"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// hopCountHeader counts how often a call was forwarded: to its set, then to the leader.
	hopCountHeader = "genpin-hop-count"
	maxHopCount    = 2
	// leaderTimeout is how long a call waits for a reachable leader. It covers a few elections.
	leaderTimeout       = 3 * time.Second
	leaderRetryInterval = 10 * time.Millisecond
	connectTimeout      = 250 * time.Millisecond
	probeInterval       = 250 * time.Millisecond
	leaderLossTimeout   = 500 * time.Millisecond
	// probeHedgeDelay is how long the guessed member of another set is probed before the others are.
	probeHedgeDelay = 25 * time.Millisecond
)

// route locates the leader of one Raft group.
type route struct {
	*environment
	name    string
	members []string
	// group is nil if the group belongs to another set. partition is also nil for the sequencer.
	group     *replication.Group
	partition *partitionMember
	// guess selects the member of another set to call. It changes when a call to that member fails.
	guess atomic.Uint32
	// answerTime is when a forwarded call last succeeded. A failure resets it.
	answerTime atomicTime
}

// watchLeader returns the member to call, or "", and a channel that is closed when that may have
// changed. The channel is nil for another set.
func (r *route) watchLeader() (string, <-chan struct{}) {
	if r.group == nil {
		return r.members[int(r.guess.Load())%len(r.members)], nil
	}
	leadership, changed := r.group.WatchLeadership()
	return leadership.Leader, changed
}

// isLocalLeader reports whether this node leads the group.
func (r *route) isLocalLeader() bool { return r.group != nil && r.group.GetTermState().IsLeader }

// recordFailure updates the guess after a call to member returned err.
func (r *route) recordFailure(member string, err error) {
	r.answerTime.reset()
	failure := apierror.FromError(err)
	if index := slices.Index(r.members, failure.Metadata[apierror.KeyLeader]); index >= 0 {
		r.guess.Store(uint32(index))
	} else if failure.Code == codes.Unavailable || failure.Reason == "" {
		r.guess.Store(uint32(slices.Index(r.members, member) + 1))
	}
}

// verifyGuess makes the guess a member that is serving now, if there is one. Every node guesses by itself, so
// without it a producer that tries several nodes waits at each for the same silent member. See journal/scaling.md.
func (r *route) verifyGuess(ctx context.Context) {
	if r.group != nil || r.answerTime.getAge() <= probeInterval {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	guessed, _ := r.watchLeader()
	for index, member := range r.members {
		go func() {
			if member != guessed && wait.Sleep(ctx, probeHedgeDelay) != nil {
				return
			}
			if r.node.WaitUntilServing(ctx, member) == nil && ctx.Err() == nil {
				r.guess.Store(uint32(index))
				cancel()
			}
		}()
	}
	<-ctx.Done()
}

// bindToLeader returns a context for a call to member. It ends when member is paused or cut off,
// which shows as a change of leader in this set, and as a failed probe in another.
func (r *route) bindToLeader(ctx context.Context, member string, connection *grpc.ClientConn) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for r.group == nil {
			if wait.Sleep(ctx, probeInterval) != nil || probeMember(ctx, connection) != nil {
				return
			}
		}
		waitForLeaderLoss(ctx, member, r.watchLeader)
	}()
	return ctx, cancel
}

// waitForLeaderLoss returns once another member leads, or none has been known for leaderLossTimeout. A follower also forgets a leader
// that only missed some heartbeats, as beside a large entry, and cancelling a call to it would leave the outcome unknown.
func waitForLeaderLoss(ctx context.Context, member string, watchLeader func() (string, <-chan struct{})) {
	for {
		leader, changed := watchLeader()
		var timeout <-chan time.Time
		if leader == "" {
			timeout = time.After(leaderLossTimeout)
		} else if leader != member {
			return
		}
		select {
		case <-changed:
		case <-timeout:
			return
		case <-ctx.Done():
			return
		}
	}
}

func probeMember(ctx context.Context, connection *grpc.ClientConn) error {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	_, err := grpc_health_v1.NewHealthClient(connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
	return err
}

// newNotLeader returns the error for a request that this node has refused without any effect.
func (r *route) newNotLeader() error {
	leader, _ := r.watchLeader()
	if leader == "" {
		return apierror.New(apierror.NotLeader, "no leader of %s is known", r.name)
	}
	return apierror.New(apierror.NotLeader, "this node does not lead %s; try %s", r.name, leader).With(apierror.KeyLeader, leader)
}

// convertError gives an error of package replication, or of a broken call, its reason and code.
func (r *route) convertError(ctx context.Context, err error) error {
	_, isNotLeader := errors.AsType[*replication.NotLeaderError](err)
	switch {
	case err == nil:
		return nil
	case isNotLeader:
		return r.newNotLeader()
	case apierror.GetReason(err) != "":
		return err
	case errors.Is(ctx.Err(), context.DeadlineExceeded):
		return status.FromContextError(ctx.Err()).Err()
	}
	return apierror.New(apierror.OutboxUnavailable, "%s is unavailable: %v", r.name, err)
}

// convertErrorAfterCommit is convertError for a request whose entry is committed. A later cut may still
// cover that entry, so the result is never a refusal, nor NOT_LEADER, after which routeCall would repeat the request.
func (r *route) convertErrorAfterCommit(ctx context.Context, err error) error {
	err = r.convertError(ctx, err)
	if reason := apierror.GetReason(err); reason == "" || reason == apierror.OutboxUnavailable {
		return err
	}
	return apierror.New(apierror.OutboxUnavailable, "%s has saved the request, which may still take effect: %v", r.name, err)
}

// connectToMember returns an established connection. After an error nothing was sent.
func (r *route) connectToMember(ctx context.Context, member string) (*grpc.ClientConn, error) {
	connection, err := r.node.Dial(member)
	if err != nil || connection.GetState() == connectivity.Ready {
		return connection, err
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	connection.Connect()
	for state := connection.GetState(); state != connectivity.Ready; state = connection.GetState() {
		if state == connectivity.TransientFailure || !connection.WaitForStateChange(ctx, state) {
			return nil, apierror.New(apierror.NotLeader, "outbox node %s is not reachable", member)
		}
	}
	return connection, nil
}

// forwardFunc calls member. The call may outlive the function; it ends with ctx.
type forwardFunc[T any] func(ctx context.Context, member string, connection *grpc.ClientConn) (T, error)

// routeCall runs local on the leader of target, and forward on any other node. It repeats them only
// after NOT_LEADER, which guarantees that the attempt had no effect.
func routeCall[T any](ctx context.Context, target *route, local func() (T, error), forward forwardFunc[T]) (result T, err error) {
	for start := time.Now(); ; {
		target.verifyGuess(ctx)
		member, _ := target.watchLeader()
		hopCount := 0
		if member == target.node.Name {
			result, err = local()
		} else if hopCount = getHopCount(ctx); member == "" || hopCount >= maxHopCount {
			err = target.newNotLeader()
		} else {
			var connection *grpc.ClientConn
			if connection, err = target.connectToMember(ctx, member); err == nil {
				result, err = forward(metadata.AppendToOutgoingContext(ctx, hopCountHeader, strconv.Itoa(hopCount+1)), member, connection)
			}
			if err != nil {
				target.recordFailure(member, err)
			} else {
				target.answerTime.set(time.Now())
			}
		}
		// A node that is out of contact fails at once, so that the caller tries another.
		mayRetry := hopCount < maxHopCount && time.Since(start) < leaderTimeout && target.contactTime.getAge() <= contactTimeout
		if err = target.convertError(ctx, err); apierror.GetReason(err) != apierror.NotLeader || !mayRetry || wait.Sleep(ctx, leaderRetryInterval) != nil {
			return result, err
		}
	}
}

// routeUnary is routeCall for a unary method. It also returns the address of the node that it forwarded to, if any.
func routeUnary[Client, Request, Response any](
	ctx context.Context, target *route, request Request, local func() (Response, error),
	newClient func(grpc.ClientConnInterface) Client, method func(Client, context.Context, Request, ...grpc.CallOption) (Response, error),
) (response Response, address string, err error) {
	callLocally := func() (Response, error) {
		address = ""
		return local()
	}
	response, err = routeCall(ctx, target, callLocally, func(ctx context.Context, member string, connection *grpc.ClientConn) (Response, error) {
		ctx, cancel := target.bindToLeader(ctx, member, connection)
		defer cancel()
		address = target.node.Config.FindNode(member).Address
		target.metrics.forwardedRequests.Inc()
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

// resetHopCount returns a context for a new call that this node makes on its own behalf.
func resetHopCount(ctx context.Context) context.Context { return metadata.NewIncomingContext(ctx, nil) }
