package outbox

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/wait"
)

// maxFailedSetChecks outlasts a failover, and a restart of a whole set on a short log.
const maxFailedSetChecks = 10

// setMonitor stops appends while another set has no serving node. A restore reaches only the generations that every set has archived,
// so all that was acknowledged meanwhile would be lost if that set never returned. None of it could be published before then either.
type setMonitor struct {
	*environment
	failure atomic.Pointer[apierror.Error]
}

func (m *setMonitor) checkSets() error {
	if failure := m.failure.Load(); failure != nil {
		return failure
	}
	return nil
}

// run counts checks instead of time, so that a pause of this node is no evidence against a set.
func (m *setMonitor) run(ctx context.Context) error {
	sets := m.node.Config.Outbox.Sets
	failedCounts := make([]int, len(sets))
	for len(sets) > 1 && wait.Sleep(ctx, m.options.setCheckInterval) == nil {
		var failure *apierror.Error
		// Nothing is acknowledged without set 0, which has the sequencer.
		for index := 1; index < len(sets); index++ {
			failedCounts[index]++
			if index == m.node.Spec.Set || m.hasServingNode(ctx, sets[index].Nodes) {
				failedCounts[index] = 0
			}
			if failedCounts[index] >= maxFailedSetChecks {
				failure = apierror.New(apierror.OutboxUnavailable, "%s reaches no serving node of outbox set %d, without which nothing can be published or restored", m.node.Name, index)
			}
		}
		if previous := m.failure.Swap(failure); previous == nil && failure != nil {
			m.node.Logger.Error("refusing appends", "error", failure)
		}
	}
	return nil
}

func (m *setMonitor) hasServingNode(ctx context.Context, nodes []*cluster.Node) bool {
	return slices.ContainsFunc(nodes, func(spec *cluster.Node) bool {
		ctx, cancel := context.WithTimeout(ctx, writerCheckTimeout)
		defer cancel()
		return m.node.WaitUntilServing(ctx, spec.Name) == nil
	})
}
