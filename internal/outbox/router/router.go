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

	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/timing"
)

// RetryInterval separates the attempts to reach a leader.
const RetryInterval = 10 * time.Millisecond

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

// NewRoute returns the route to a group of an outbox set. While Route.Group is nil, the first call goes to the member at firstGuess,
// modulo their count.
func (r *Router) NewRoute(name string, set, firstGuess int) *Route {
	route := &Route{Name: name, set: set, router: r}
	route.guess.Store(uint32(firstGuess))
	return route
}

// GetTiming returns the profile of the node.
func (r *Router) GetTiming() timing.Profile { return r.node.Timing }

// RecordContact notes that a linearizable read of the sequencer's head, begun at startTime, has succeeded.
func (r *Router) RecordContact(startTime time.Time) { r.contactTime.Set(startTime) }

// GetContactAge returns the age of the latest RecordContact. Above the contact timeout, no call is repeated.
func (r *Router) GetContactAge() time.Duration { return r.contactTime.GetAge() }

// CallPeers runs call for the other nodes of this node's set concurrently, and cancels it after the peer timeout.
func (r *Router) CallPeers(ctx context.Context, call func(context.Context, outboxpb.OutboxPeerServiceClient)) {
	ctx, cancel := context.WithTimeout(ctx, r.node.Timing.GetPeerTimeout())
	defer cancel()
	var calls sync.WaitGroup
	for _, peer := range r.node.GetOwnView().ListPeerNames(r.node.Name) {
		if connection, err := r.node.Dial(peer); err == nil {
			calls.Go(func() { call(ctx, outboxpb.NewOutboxPeerServiceClient(connection)) })
		}
	}
	calls.Wait()
}
