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
	// failedCounts has the consecutive failed checks of each watched set. It belongs to run.
	failedCounts map[int]int
}

func (m *setMonitor) checkSets() error {
	if failure := m.failure.Load(); failure != nil {
		return failure
	}
	return nil
}

// newSetMonitor refuses appends until it has seen the other sets, so that a restart does not accept more of them.
func newSetMonitor(env *environment) *setMonitor {
	m := &setMonitor{environment: env, failedCounts: map[int]int{}}
	// Nothing is acknowledged without set 0, which has the sequencer.
	for index := 1; index < len(env.node.Config.Outbox.Sets); index++ {
		if index != env.node.Spec.Set {
			m.failedCounts[index] = maxFailedSetChecks
		}
	}
	_ = m.updateFailure()
	return m
}

// run counts checks instead of time, so that a pause of this node is no evidence against a set.
func (m *setMonitor) run(ctx context.Context) error {
	for len(m.failedCounts) > 0 && ctx.Err() == nil {
		for index := range m.failedCounts {
			m.failedCounts[index]++
			if m.hasServingNode(ctx, m.node.Config.Outbox.Sets[index].Nodes) {
				m.failedCounts[index] = 0
			}
		}
		previous := m.updateFailure()
		if err := m.checkSets(); err == nil {
			_ = wait.Sleep(ctx, m.options.setCheckInterval)
		} else if previous == nil {
			m.node.Logger.Error("refusing appends", "error", err)
		}
	}
	return nil
}

func (m *setMonitor) updateFailure() (previous *apierror.Error) {
	var failure *apierror.Error
	for index, count := range m.failedCounts {
		if count >= maxFailedSetChecks {
			failure = apierror.New(apierror.OutboxUnavailable, "%s reaches no serving node of outbox set %d, without which nothing can be published or restored", m.node.Name, index)
		}
	}
	return m.failure.Swap(failure)
}

// hasServingNode returns false only after a timeout for each node.
func (m *setMonitor) hasServingNode(ctx context.Context, nodes []*cluster.Node) bool {
	return slices.ContainsFunc(nodes, func(spec *cluster.Node) bool {
		ctx, cancel := context.WithTimeout(ctx, writerCheckTimeout)
		defer cancel()
		return m.node.WaitUntilServing(ctx, spec.Name) == nil
	})
}
