package outbox

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/outbox/outboxpb"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	isolationCheckInterval = 500 * time.Millisecond
	// isolationCheckCount checks in a row must agree, because a group that starts is not reached by all nodes at once.
	isolationCheckCount = 2
)

// monitorIsolation impairs this node of set 0 while it reaches no coordinator, or no node of another set, and a peer does. So the
// sequencer moves away from a cut link, and the failure of such a group causes no election. See journal/leadership-handover.md.
func (g *groups) monitorIsolation(ctx context.Context) error {
	config := g.node.Config
	peers := slices.DeleteFunc(listSetMembers(&config.Outbox, 0), func(name string) bool { return name == g.node.Name })
	var coordinators []string
	for _, coordinator := range config.Coordinators {
		coordinators = append(coordinators, coordinator.Name)
	}
	callerGroups := [][]string{coordinators}
	for set := 1; set < len(config.Outbox.Sets); set++ {
		callerGroups = append(callerGroups, listSetMembers(&config.Outbox, set))
	}
	failedCount := 0
	for len(peers) > 0 && wait.SleepAligned(ctx, isolationCheckInterval) == nil {
		index := slices.IndexFunc(callerGroups, func(names []string) bool { return g.isIsolatedFrom(ctx, names, peers) })
		failedCount++
		if index < 0 {
			failedCount = 0
		} else if failedCount == isolationCheckCount {
			g.node.Logger.Warn("this node yields the leadership, because only its peers reach some nodes", "nodes", callerGroups[index])
		}
		g.host.SetImpaired(failedCount >= isolationCheckCount)
	}
	return nil
}

// isIsolatedFrom reports whether this node reaches none of names, and one of peers does.
func (g *groups) isIsolatedFrom(ctx context.Context, names, peers []string) bool {
	if isAnyCallSuccessful(ctx, g.node, names, probeMember) {
		return false
	}
	return isAnyCallSuccessful(ctx, g.node, peers, func(ctx context.Context, connection *grpc.ClientConn) error {
		_, err := outboxpb.NewOutboxPeerServiceClient(connection).ProbeNodes(ctx, &outboxpb.ProbeNodesRequest{Nodes: names})
		return err
	})
}

// isAnyCallSuccessful runs call for all names concurrently, and reports whether one succeeds within peerTimeout.
func isAnyCallSuccessful(ctx context.Context, n *node.Node, names []string, call func(context.Context, *grpc.ClientConn) error) bool {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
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
