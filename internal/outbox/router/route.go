package router

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/replication"
	"github.com/bilmora/genpin/internal/timing"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	connectTimeout = 250 * time.Millisecond
	// ProbeInterval separates the probes of a member of another set during a call to it.
	ProbeInterval = 250 * time.Millisecond
	// probeHedgeDelay is how long the guessed member of another set is probed before the others are.
	probeHedgeDelay = 25 * time.Millisecond
)

// Route locates the leader of one Raft group. Its exported fields do not change once the node serves.
type Route struct {
	// Name is the group's name.
	Name string
	// Group is this node's member of the group, or nil if the group belongs to another set.
	Group *replication.Group

	set    int
	router *Router
	// guess selects the member of another set to call. It changes when a call to that member fails.
	guess atomic.Uint32
	// answerTime is when a forwarded call last succeeded. A failure resets it.
	answerTime timing.AtomicTime
}

func (r *Route) getView() membership.View { return r.router.node.GetMembers().OutboxSets[r.set] }

// WatchLeader returns the member to call, or "", and a channel that is closed when that may have
// changed. The channel is nil for another set.
func (r *Route) WatchLeader() (string, <-chan struct{}) {
	if r.Group == nil {
		members := r.getView().ListNames()
		return members[int(r.guess.Load())%len(members)], nil
	}
	leadership, changed := r.Group.WatchLeadership()
	return leadership.Leader, changed
}

// GetAddress returns the address of member.
func (r *Route) GetAddress(member string) string { return r.getView().FindByName(member).Address }

// IsLocalLeader reports whether this node leads the group.
func (r *Route) IsLocalLeader() bool { return r.Group != nil && r.Group.GetTermState().IsLeader }

// RecordFailure updates the guess after a call to member returned err.
func (r *Route) RecordFailure(member string, err error) {
	r.answerTime.Reset()
	failure := apierror.FromError(err)
	members := r.getView().ListNames()
	if index := slices.Index(members, failure.Metadata[apierror.KeyLeader]); index >= 0 {
		r.guess.Store(uint32(index))
	} else if failure.Code == codes.Unavailable || failure.Reason == "" {
		r.guess.Store(uint32(slices.Index(members, member) + 1))
	}
}

// verifyGuess makes the guess a member that is serving now, if there is one. Every node guesses by itself, so
// without it a producer that tries several nodes waits at each for the same silent member. See journal/scaling.md.
func (r *Route) verifyGuess(ctx context.Context) {
	if r.Group != nil || r.answerTime.GetAge() <= ProbeInterval {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, r.router.node.Timing.GetPeerTimeout())
	defer cancel()
	guessed, _ := r.WatchLeader()
	for index, member := range r.getView().ListNames() {
		go func() {
			if member != guessed && wait.Sleep(ctx, probeHedgeDelay) != nil {
				return
			}
			if r.router.node.WaitUntilServing(ctx, member) == nil && ctx.Err() == nil {
				r.guess.Store(uint32(index))
				cancel()
			}
		}()
	}
	<-ctx.Done()
}

// BindToLeader returns a context for a call to member. It ends when member is paused or cut off,
// which shows as a change of leader in this set, and as a failed probe in another.
func (r *Route) BindToLeader(ctx context.Context, member string, connection *grpc.ClientConn) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for r.Group == nil {
			if wait.Sleep(ctx, ProbeInterval) != nil || r.probeMember(ctx, connection) != nil {
				return
			}
		}
		waitForLeaderLoss(ctx, member, r.router.node.Timing.GetPeerTimeout(), r.WatchLeader)
	}()
	return ctx, cancel
}

// waitForLeaderLoss returns once another member leads, or none has been known for leaderLossTimeout. A follower also forgets a leader
// that only missed some heartbeats, as beside a large entry, and cancelling a call to it would leave the outcome unknown.
func waitForLeaderLoss(ctx context.Context, member string, leaderLossTimeout time.Duration, watchLeader func() (string, <-chan struct{})) {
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

func (r *Route) probeMember(ctx context.Context, connection *grpc.ClientConn) error {
	ctx, cancel := context.WithTimeout(ctx, r.router.node.Timing.GetPeerTimeout())
	defer cancel()
	return ProbeNode(ctx, connection)
}

// ProbeNode returns nil if the node at connection answers a health check, whether it serves or not.
func ProbeNode(ctx context.Context, connection *grpc.ClientConn) error {
	_, err := grpc_health_v1.NewHealthClient(connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
	return err
}

// NewNotLeader returns the error for a request that this node has refused without any effect.
func (r *Route) NewNotLeader() error {
	leader, _ := r.WatchLeader()
	if leader == "" {
		return apierror.New(apierror.NotLeader, "no leader of %s is known", r.Name)
	}
	return apierror.New(apierror.NotLeader, "this node does not lead %s; try %s", r.Name, leader).With(apierror.KeyLeader, leader)
}

// ConvertError gives an error of package replication, or of a broken call, its reason and code.
func (r *Route) ConvertError(ctx context.Context, err error) error {
	_, isNotLeader := errors.AsType[*replication.NotLeaderError](err)
	switch {
	case err == nil:
		return nil
	case isNotLeader:
		return r.NewNotLeader()
	case apierror.GetReason(err) != "":
		return err
	case errors.Is(ctx.Err(), context.DeadlineExceeded):
		return status.FromContextError(ctx.Err()).Err()
	}
	return apierror.New(apierror.OutboxUnavailable, "%s is unavailable: %v", r.Name, err)
}

// ConvertErrorAfterCommit is ConvertError for a request whose entry is committed. A later cut may still
// cover that entry, so the result is never a refusal, nor NOT_LEADER, after which Call would repeat the request.
func (r *Route) ConvertErrorAfterCommit(ctx context.Context, err error) error {
	err = r.ConvertError(ctx, err)
	if reason := apierror.GetReason(err); reason == "" || reason == apierror.OutboxUnavailable {
		return err
	}
	return apierror.New(apierror.OutboxUnavailable, "%s has saved the request, which may still take effect: %v", r.Name, err)
}

// ConnectToMember returns an established connection. After an error nothing was sent.
func (r *Route) ConnectToMember(ctx context.Context, member string) (*grpc.ClientConn, error) {
	connection, err := r.router.node.Dial(member)
	if err != nil || connection.GetState() == connectivity.Ready {
		return connection, err
	}
	ctx, cancel := context.WithTimeout(ctx, r.router.node.Timing.Extend(connectTimeout, 3))
	defer cancel()
	connection.Connect()
	for state := connection.GetState(); state != connectivity.Ready; state = connection.GetState() {
		if state == connectivity.TransientFailure || !connection.WaitForStateChange(ctx, state) {
			return nil, apierror.New(apierror.NotLeader, "outbox node %s is not reachable", member)
		}
	}
	return connection, nil
}
