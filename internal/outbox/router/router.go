// Package router takes a request from any outbox node to the leader of the Raft group that must handle it.
//
// A node knows the leaders of its own set from Raft, and guesses those of other sets. So a request is forwarded at most
// twice: to a member of the group's set, and from there to the leader.
//
// Invariant: a request is repeated only after NOT_LEADER, which guarantees that the attempt had no effect.
package router

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/timing"
)

const (
	// LeaderTimeout is how long a call waits for a reachable leader. It covers a few elections.
	LeaderTimeout = 3 * time.Second
	// RetryInterval separates the attempts to reach a leader.
	RetryInterval = 10 * time.Millisecond
	// PeerTimeout is the silence after which a node tries another member of a set.
	PeerTimeout = 500 * time.Millisecond
	// ContactTimeout ends a wait on a node that cannot reach the sequencer's quorum. It outlasts
	// an election, and leaves a producer time to resume on another node within a second.
	ContactTimeout = 600 * time.Millisecond
)

// Router has what the routes of one node share. It is safe for concurrent use.
type Router struct {
	node              *node.Node
	forwardedRequests prometheus.Counter
	contactTime       timing.AtomicTime
}

// New returns the router of n. forwardedRequests counts the calls that CallUnary sends to other nodes.
func New(n *node.Node, forwardedRequests prometheus.Counter) *Router {
	return &Router{node: n, forwardedRequests: forwardedRequests}
}

// NewRoute returns the route to a group. While Route.Group is nil, the first call goes to the member at firstGuess,
// modulo their count.
func (r *Router) NewRoute(name string, members membership.View, firstGuess int) *Route {
	route := &Route{Name: name, Members: members.ListNames(), view: members, router: r}
	route.guess.Store(uint32(firstGuess))
	return route
}

// RecordContact notes that a linearizable read of the sequencer's head, begun at startTime, has succeeded.
func (r *Router) RecordContact(startTime time.Time) { r.contactTime.Set(startTime) }

// GetContactAge returns the age of the latest RecordContact. Above ContactTimeout, no call is repeated.
func (r *Router) GetContactAge() time.Duration { return r.contactTime.GetAge() }

// CallPeers runs call for the other nodes of this node's set concurrently, and cancels it after PeerTimeout.
func (r *Router) CallPeers(ctx context.Context, call func(context.Context, outboxpb.OutboxPeerServiceClient)) {
	ctx, cancel := context.WithTimeout(ctx, PeerTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, peer := range r.node.Members.OutboxSets[r.node.Spec.Set].ListPeerNames(r.node.Name) {
		if connection, err := r.node.Dial(peer); err == nil {
			calls.Go(func() { call(ctx, outboxpb.NewOutboxPeerServiceClient(connection)) })
		}
	}
	calls.Wait()
}
