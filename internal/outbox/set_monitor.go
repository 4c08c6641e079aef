package outbox

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/wait"
)

// maxFailedSetChecks checks, each of one node for writerCheckTimeout, take maxArchiveInterval. That outlasts a failover.
const maxFailedSetChecks = int32(maxArchiveInterval / writerCheckTimeout)

// setMonitor stops appends while another set has no serving node. If that set never returns, a restore ends before its first entry
// that is not archived, so all that was acknowledged meanwhile would be lost. None of it could be published before then either.
type setMonitor struct {
	*environment
	// failedCounts has the consecutive failed checks of each watched set, up to maxFailedSetChecks.
	failedCounts map[int]*atomic.Int32
}

// newSetMonitor refuses appends until it has seen the other sets, so that a restart does not accept more of them.
func newSetMonitor(env *environment) *setMonitor {
	m := &setMonitor{environment: env, failedCounts: map[int]*atomic.Int32{}}
	// Nothing is acknowledged without set 0, which has the sequencer.
	for index := 1; index < len(env.node.Config.Outbox.Sets); index++ {
		if index != env.node.Spec.Set {
			m.failedCounts[index] = new(atomic.Int32)
			m.failedCounts[index].Store(maxFailedSetChecks)
		}
	}
	return m
}

func (m *setMonitor) checkSets() error {
	for index, count := range m.failedCounts {
		if count.Load() == maxFailedSetChecks {
			return apierror.New(apierror.OutboxUnavailable, "%s reaches no serving node of outbox set %d, without which nothing can be published or restored", m.node.Name, index)
		}
	}
	return nil
}

func (m *setMonitor) run(ctx context.Context) error {
	var watchers sync.WaitGroup
	for index := range m.failedCounts {
		watchers.Go(func() { m.watchSet(ctx, index) })
	}
	watchers.Wait()
	return nil
}

// watchSet counts checks instead of time, so that a pause of this node is no evidence against a set.
func (m *setMonitor) watchSet(ctx context.Context, index int) {
	nodes, failedCount := m.node.Config.Outbox.Sets[index].Nodes, m.failedCounts[index]
	for next := 0; ctx.Err() == nil; {
		if m.isServing(ctx, nodes[next].Name) {
			failedCount.Store(0)
			_ = wait.SleepAligned(ctx, confirmationInterval)
			continue
		}
		next = (next + 1) % len(nodes)
		if failedCount.Load() < maxFailedSetChecks && failedCount.Add(1) == maxFailedSetChecks && ctx.Err() == nil {
			m.node.Logger.Error("refusing appends", "error", m.checkSets())
		}
	}
}

// isServing returns false only after writerCheckTimeout.
func (m *setMonitor) isServing(ctx context.Context, name string) bool {
	ctx, cancel := context.WithTimeout(ctx, writerCheckTimeout)
	defer cancel()
	return m.node.WaitUntilServing(ctx, name) == nil
}
