package outbox

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/bilmora/genpin/internal/leadership"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/outbox/router"
	"github.com/bilmora/genpin/internal/timing"
	"github.com/bilmora/genpin/internal/wait"
)

const linkProbeInterval = 500 * time.Millisecond

// monitorLinks reports this node's fitness to lead set 0. The sequencer's leader needs its peers, the coordinators
// and every other set. The link to its peers shows a slow machine even if a coordinator runs on it.
func (g *groups) monitorLinks(ctx context.Context) error {
	// A probe may begin just before a failure, and the next one must time out. The margin is for the report.
	timeout := g.node.Timing.GetPeerTimeout()
	maxReportAge := max(linkProbeInterval, timeout) + timeout + g.node.Timing.Extend(100*time.Millisecond, 1)
	// A node that has just started must not look fitter than one that knows of a failure.
	g.host.SetLinks(measureLinks(len(g.listLinkedNodes()), g.node.Timing, func(int) bool { return false }), maxReportAge)
	for ctx.Err() == nil {
		_, changed := g.node.WatchMembers()
		linkedNodes := g.listLinkedNodes()
		if len(linkedNodes[0]) == 0 {
			_ = wait.Receive(ctx, changed)
			continue
		}
		due := wait.AfterAligned(linkProbeInterval)
		g.host.SetLinks(measureLinks(len(linkedNodes), g.node.Timing, func(index int) bool {
			return isAnyCallSuccessful(ctx, g.node, linkedNodes[index], timeout, router.ProbeNode)
		}), maxReportAge)
		g.host.SetImpaired(g.catchUp.isCatchingUp(time.Now()))
		_ = wait.Receive(ctx, due)
	}
	return nil
}

// listLinkedNodes returns the nodes at the other end of each link.
func (g *groups) listLinkedNodes() [][]string {
	members := g.node.GetMembers()
	linkedNodes := [][]string{members.OutboxSets[0].ListPeerNames(g.node.Name), members.Coordinators.ListNames()}
	for _, set := range members.OutboxSets[1:] {
		linkedNodes = append(linkedNodes, set.ListNames())
	}
	return linkedNodes
}

// measureLinks times probe for each link. It does so concurrently, so that it takes no longer with more sets.
func measureLinks(linkCount int, profile timing.Profile, probe func(index int) (isReached bool)) leadership.Links {
	var links leadership.Links
	var mutex sync.Mutex
	var probes sync.WaitGroup
	for index := range linkCount {
		probes.Go(func() {
			startTime := time.Now()
			isReached := probe(index)
			mutex.Lock()
			defer mutex.Unlock()
			if isReached {
				links.AddLink(index, time.Since(startTime), profile)
			} else {
				links.AddCutLink(index)
			}
		})
	}
	probes.Wait()
	return links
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
