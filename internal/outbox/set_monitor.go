package outbox

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// A successful check confirms a set for setConfirmationTicks, which take at least backup.MaxArchiveInterval. That outlasts a failover.
	setConfirmationTicks = int64(backup.MaxArchiveInterval/confirmationInterval) + 1
	// The check that follows a timeout can still succeed before the confirmation expires.
	setCheckTimeout    = backup.MaxArchiveInterval / 2
	setCheckHedgeDelay = 100 * time.Millisecond
)

// setMonitor stops appends, OpenStream, DeleteStream and BeginBackfill while another set has no serving node.
// If that set never returns, a restore ends before its first entry that is not archived, so all that was acknowledged
// meanwhile would be lost. None of it could be published before then either.
type setMonitor struct {
	node *node.Node
	// tickCount rises every confirmationInterval. It replaces a clock, so that a pause of this node is no evidence against a set.
	tickCount atomic.Int64
	// expiryTicks has the tickCount from which each watched set counts as lost.
	expiryTicks map[int]*atomic.Int64
}

// newSetMonitor refuses appends until it has seen the other sets, so that a restart does not accept more of them.
func newSetMonitor(env *environment) *setMonitor {
	m := &setMonitor{
		node:        env.node,
		expiryTicks: map[int]*atomic.Int64{}}
	// Nothing is acknowledged without set 0, which has the sequencer.
	for index := 1; index < len(env.node.Config.Outbox.Sets); index++ {
		if index != env.node.Spec.Set {
			m.expiryTicks[index] = new(atomic.Int64)
		}
	}
	return m
}

// listUnavailableSets returns the sets that count as lost, ascending.
func (m *setMonitor) listUnavailableSets() (indexes []uint32) {
	for index, expiryTick := range m.expiryTicks {
		if m.tickCount.Load() >= expiryTick.Load() {
			indexes = append(indexes, uint32(index))
		}
	}
	slices.Sort(indexes)
	return indexes
}

func (m *setMonitor) checkSets() error {
	if indexes := m.listUnavailableSets(); len(indexes) > 0 {
		return apierror.New(apierror.OutboxUnavailable,
			"%s finds no serving node of outbox set %d, without which nothing can be published or restored", m.node.Name, indexes[0])
	}
	return nil
}

func (m *setMonitor) run(ctx context.Context) error {
	var watchers sync.WaitGroup
	for index := range m.expiryTicks {
		watchers.Go(func() { m.watchSet(ctx, index) })
	}
	for len(m.expiryTicks) > 0 && wait.SleepAligned(ctx, confirmationInterval) == nil {
		tickCount := m.tickCount.Add(1)
		for index, expiryTick := range m.expiryTicks {
			if tickCount == expiryTick.Load() {
				m.node.Logger.Error("refusing appends, because another set has no serving node", "set", index)
			}
		}
	}
	watchers.Wait()
	return nil
}

// watchSet counts each success from the start of its check, so that a slow answer does not delay the refusal.
// A set serves only while it reaches set 0, so those nodes find it even if this node is cut from it.
func (m *setMonitor) watchSet(ctx context.Context, index int) {
	witnesses := m.node.GetMembers().OutboxSets[0].ListPeerNames(m.node.Name)
	for ctx.Err() == nil {
		startTick := m.tickCount.Load()
		due := wait.AfterAligned(confirmationInterval)
		if isSetServing(ctx, m.node, index, witnesses) {
			m.expiryTicks[index].Store(startTick + setConfirmationTicks)
		}
		_ = wait.Receive(ctx, due)
	}
}

// isSetServing reports whether n or one of witnesses finds a serving node of the set within setCheckTimeout.
// For setCheckHedgeDelay it calls only the set's first node.
func isSetServing(ctx context.Context, n *node.Node, index int, witnesses []string) bool {
	ctx, cancel := context.WithTimeout(ctx, setCheckTimeout)
	defer cancel()
	members := n.GetMembers().OutboxSets[index].ListNames()
	checkNode := func(name string) error {
		if slices.Contains(members, name) {
			return n.WaitUntilServing(ctx, name)
		}
		connection, err := n.Dial(name)
		if err == nil {
			_, err = outboxpb.NewOutboxPeerServiceClient(connection).WaitForSet(ctx, &outboxpb.WaitForSetRequest{Set: uint32(index)})
		}
		return err
	}
	var isServing atomic.Bool
	var calls sync.WaitGroup
	for _, name := range slices.Concat(members, witnesses) {
		calls.Go(func() {
			if (name == members[0] || wait.Sleep(ctx, setCheckHedgeDelay) == nil) && checkNode(name) == nil {
				isServing.Store(true)
				cancel()
			}
		})
	}
	calls.Wait()
	return isServing.Load()
}
