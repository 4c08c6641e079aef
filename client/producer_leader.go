package client

import (
	"context"
	"errors"
	"slices"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// A producer at a cluster with sites asks another node for its leader after leaderCheckDelay without a receipt.
	leaderCheckDelay   = 400 * time.Millisecond
	leaderCheckTimeout = time.Second
)

// leaderChangeError ends a call because the stream's partition has another leader.
type leaderChangeError struct{ address string }

func (e leaderChangeError) Error() string { return "the stream's leader is now " + e.address }

// getChangedLeader returns the address of the leaderChangeError that has ended ctx, or "".
func getChangedLeader(ctx context.Context) string {
	change, _ := errors.AsType[leaderChangeError](context.Cause(ctx))
	return change.address
}

// watchLeader ends the call to node once its oldest request waits, and another node names another leader. Behind a
// saturated link a deposed leader still takes bytes and answers probes, and its refusal is late.
func (p *Producer) watchLeader(ctx context.Context, node *endpoint, cancel context.CancelCauseFunc) {
	var oldest *appendRequest
	var oldestSince time.Time
	for wait.Sleep(ctx, watchInterval) == nil {
		if known := node.location.Load(); known != nil && known.site == "" {
			return
		}
		if current := p.getOldestRequest(); current == nil || current != oldest {
			oldest = current
			oldestSince = time.Now()
		}
		if time.Since(oldestSince) < leaderCheckDelay {
			continue
		}
		if address := p.fetchLeaderAddress(ctx, node); address != node.address && p.pool.findUsableEndpoint(address) != nil {
			cancel(leaderChangeError{address})
		}
	}
}

func (p *Producer) getOldestRequest() *appendRequest {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.requests) == 0 {
		return nil
	}
	return p.requests[0]
}

// findNodeAtOtherSite returns the nearest usable node at another site than that of excluded, or nil.
func (p *Producer) findNodeAtOtherSite(excluded *endpoint) *endpoint {
	excludedLocation := excluded.location.Load()
	others := slices.DeleteFunc(slices.Clone(p.pool.listEndpoints()), func(e *endpoint) bool {
		known := e.location.Load()
		return excludedLocation == nil || known == nil || known.site == excludedLocation.site || e.isAvoided.Load()
	})
	if len(others) == 0 {
		return nil
	}
	distances := listDistances(others)
	return others[slices.Index(distances, slices.Min(distances))]
}

// pickNode returns the node for the call after the one to previous, which is nil before the first. If previous is
// unreachable, its whole site may be.
func (p *Producer) pickNode(previous *endpoint, leaderAddress string) *endpoint {
	node := p.pool.findUsableEndpoint(leaderAddress)
	if node == nil && previous != nil && previous.isAvoided.Load() {
		node = p.findNodeAtOtherSite(previous)
	}
	if node == nil {
		node = p.pool.pickEndpoint(previous)
	}
	return node
}

// fetchLeaderAddress asks a node at another site than that of excluded. It returns "" without an answer.
func (p *Producer) fetchLeaderAddress(ctx context.Context, excluded *endpoint) string {
	nearest := p.findNodeAtOtherSite(excluded)
	if nearest == nil {
		return ""
	}
	ctx, cancel := context.WithTimeout(ctx, leaderCheckTimeout)
	defer cancel()
	request := &genpinv1.GetStreamRequest{Stream: p.state.Stream}
	state, _ := genpinv1.NewAppendServiceClient(nearest.connection).GetStream(ctx, request)
	return state.GetLeaderAddress()
}
