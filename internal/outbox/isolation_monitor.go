package outbox

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/outbox/router"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	isolationCheckInterval = 500 * time.Millisecond
	// isolationCheckCount checks in a row must agree, because a group that starts is not reached by all nodes at once.
	isolationCheckCount = 2
	// A link is slow if a probe takes longer than slowProbeLatency, and a peer's at most half of that. A coordinator's read of the head
	// takes two round trips, and has 300 ms. slowCheckCount checks in a row must agree, so that a burst of load moves no leadership.
	slowProbeLatency = 120 * time.Millisecond
	slowCheckCount   = 6
	// maxPeerLatency limits a round trip to a peer. Raft tolerates a long delay as long as it is steady.
	maxPeerLatency = 3 * time.Second
)

// linkState compares this node's link to a group of nodes with those of its peers. A higher value is worse.
type linkState int

const (
	linkNotWorse linkState = iota
	linkSlow
	linkCut
)

// monitorIsolation impairs this node of set 0 while its link to its peers, the coordinators or another set is cut or slow, and a peer's is not.
// So the sequencer moves away from such a link, and the failure of the group causes no election. See journal/leadership-handover.md.
func (g *groups) monitorIsolation(ctx context.Context) error {
	peers := g.node.Members.OutboxSets[0].ListPeerNames(g.node.Name)
	nodeGroups := append([][]string{peers}, g.listCallerGroups()...)
	var cutCount, worseCount int
	var wasIsolated bool
	for len(peers) > 0 && wait.SleepAligned(ctx, isolationCheckInterval) == nil {
		worstState, worstIndex := findWorstLink(len(nodeGroups), func(index int) linkState {
			if index == 0 {
				return g.comparePeerLink(ctx, peers)
			}
			return g.compareLink(ctx, nodeGroups[index], peers)
		})
		cutCount, worseCount = cutCount+1, worseCount+1
		if worstState != linkCut {
			cutCount = 0
		}
		if worstState == linkNotWorse {
			worseCount = 0
		}
		isIsolated := cutCount >= isolationCheckCount || worseCount >= slowCheckCount
		if isIsolated && !wasIsolated {
			g.node.Logger.Warn("this node yields the leadership, because only its peers reach some nodes promptly", "nodes", nodeGroups[worstIndex])
		}
		g.host.SetImpaired(isIsolated || g.catchUp.isCatchingUp(time.Now()))
		wasIsolated = isIsolated
	}
	return nil
}

// findWorstLink runs the comparisons concurrently, so that a check on a slow link takes no longer with more sets.
func findWorstLink(linkCount int, compare func(index int) linkState) (worstState linkState, worstIndex int) {
	states := make([]linkState, linkCount)
	var comparisons sync.WaitGroup
	for index := range states {
		comparisons.Go(func() { states[index] = compare(index) })
	}
	comparisons.Wait()
	worstState = slices.Max(states)
	return worstState, slices.Index(states, worstState)
}

// listCallerGroups returns the coordinators and each other set.
func (g *groups) listCallerGroups() [][]string {
	callerGroups := [][]string{g.node.Members.Coordinators.ListNames()}
	for _, set := range g.node.Members.OutboxSets[1:] {
		callerGroups = append(callerGroups, set.ListNames())
	}
	return callerGroups
}

// compareLink probes names, and has peers do so unless one of names has answered within slowProbeLatency.
func (g *groups) compareLink(ctx context.Context, names, peers []string) linkState {
	state, request := linkCut, &outboxpb.ProbeNodesRequest{Nodes: names}
	if start := time.Now(); isAnyCallSuccessful(ctx, g.node, names, router.PeerTimeout, router.ProbeMember) {
		if time.Since(start) <= slowProbeLatency {
			return linkNotWorse
		}
		state, request.TimeoutMs = linkSlow, uint32(slowProbeLatency.Milliseconds()/2)
	}
	// The link to the peers may be slow too.
	if !isAnyCallSuccessful(ctx, g.node, peers, 2*router.PeerTimeout, newProbeNodesCall(request)) {
		return linkNotWorse
	}
	return state
}

// comparePeerLink compares the round trip to the fastest of peers with those between them. It shows a slow machine that compareLink
// misses, because a coordinator runs on it, or because the peers answer too late. A round trip above router.PeerTimeout counts as a cut.
func (g *groups) comparePeerLink(ctx context.Context, peers []string) linkState {
	start := time.Now()
	// router.ProbeMember would limit the call to router.PeerTimeout.
	isReachable := isAnyCallSuccessful(ctx, g.node, peers, maxPeerLatency, func(ctx context.Context, connection *grpc.ClientConn) error {
		_, err := grpc_health_v1.NewHealthClient(connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
		return err
	})
	latency, state := time.Since(start), linkSlow
	if !isReachable || latency <= slowProbeLatency {
		return linkNotWorse
	}
	if latency > router.PeerTimeout {
		state = linkCut
	}
	for index := 1; index < len(peers); index++ {
		request := &outboxpb.ProbeNodesRequest{Nodes: peers[index:], TimeoutMs: uint32(slowProbeLatency.Milliseconds() / 2)}
		if isAnyCallSuccessful(ctx, g.node, peers[index-1:index], latency+2*router.PeerTimeout, newProbeNodesCall(request)) {
			return state
		}
	}
	return linkNotWorse
}

func newProbeNodesCall(request *outboxpb.ProbeNodesRequest) func(context.Context, *grpc.ClientConn) error {
	return func(ctx context.Context, connection *grpc.ClientConn) error {
		_, err := outboxpb.NewOutboxPeerServiceClient(connection).ProbeNodes(ctx, request)
		return err
	}
}

// isAnyCallSuccessful runs call for all names concurrently, and reports whether one succeeds within timeout.
func isAnyCallSuccessful(ctx context.Context, n *node.Node, names []string, timeout time.Duration, call func(context.Context, *grpc.ClientConn) error) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var hasSucceeded atomic.Bool
	var calls sync.WaitGroup
	for _, name := range names {
		connection, err := n.Dial(name)
		if err != nil {
			continue
		}
		calls.Go(func() {
			if call(ctx, connection) == nil {
				hasSucceeded.Store(true)
				cancel()
			}
		})
	}
	calls.Wait()
	return hasSucceeded.Load()
}
