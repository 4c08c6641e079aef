package outbox

import (
	"cmp"
	"context"
	"time"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/outbox/feed"
	"github.com/bilmora/genpin/internal/outbox/router"
	"github.com/bilmora/genpin/internal/timing"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// confirmationInterval separates the checks that this node keeps up with the sequencer.
	confirmationInterval = 200 * time.Millisecond
	// feedAgeMargin is added to the contact timeout for the copy of the entries.
	feedAgeMargin = 300 * time.Millisecond
)

// healthMonitor measures how current this node is. One test covers a node that is recovering,
// cut off, behind, or stalled by its disk.
type healthMonitor struct {
	node   *node.Node
	router *router.Router
	groups *groups
	feed   *feed.Feed
	disk   *diskMonitor
	// The head that this node read linearizably at currentTime is available.
	currentTime timing.AtomicTime
}

// getMaxFeedAge returns how old the newest confirmed head may be before subscribers are sent elsewhere. It exceeds the
// duration of most elections.
func (m *healthMonitor) getMaxFeedAge() time.Duration {
	return m.node.Timing.GetContactTimeout() + feedAgeMargin
}

func (m *healthMonitor) isCurrent() bool { return m.currentTime.GetAge() <= m.getMaxFeedAge() }

func (m *healthMonitor) confirmPeriodically(ctx context.Context) error {
	for ctx.Err() == nil {
		start := time.Now()
		due := wait.AfterAligned(confirmationInterval)
		if m.confirmHead(ctx, start) == nil {
			_ = wait.Receive(ctx, due)
		} else {
			_ = wait.Sleep(ctx, router.RetryInterval-time.Since(start))
		}
	}
	return nil
}

func (m *healthMonitor) confirmHead(ctx context.Context, start time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, m.getMaxFeedAge())
	defer cancel()
	head, err := m.groups.cuts.SyncUncheckedHead(ctx)
	if err != nil {
		return err
	}
	m.router.RecordContact(start)
	m.node.ObserveHistory(head.GetHistoryId())
	if err := m.feed.WaitForEntries(ctx, head.Cut); err != nil {
		return err
	}
	m.currentTime.Set(start)
	return nil
}

// sendHeartbeats wakes the subscribers of an idle node, all in one wake-up of the process, and the
// waiters for a cut, which then test for their timeouts. It also sets the node's health.
func (m *healthMonitor) sendHeartbeats(ctx context.Context) error {
	var previous uint64
	for wait.SleepAligned(ctx, heartbeatInterval) == nil {
		available := m.feed.GetAvailableGeneration()
		if available == previous {
			m.feed.WakeSubscribers()
			m.groups.cuts.WakeWaiters()
		}
		previous = available
		blocker := m.groups.cuts.CheckBlockers()
		isServing := m.isCurrent() && apierror.GetReason(blocker) != apierror.HistoryMismatch
		for _, member := range m.groups.allPartitions {
			isServing = isServing && member.group.GetTermState().Serving
		}
		m.node.SetImpairment(cmp.Or(m.disk.checkOwnSpace(), blocker))
		m.node.SetServing(isServing)
		// A partition's leader needs the sequencer's. In set 0 the partitions follow that leader, and monitorLinks sets the flag.
		if m.groups.sequencer == nil {
			m.groups.host.SetImpaired(m.groups.link.messageTime.GetAge() > m.node.Timing.GetPeerTimeout() || m.groups.catchUp.isCatchingUp(time.Now()))
		}
	}
	return nil
}
