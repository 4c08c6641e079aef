package outbox

import (
	"context"
	"errors"

	"github.com/bilmora/genpin/internal/entry"
	"github.com/bilmora/genpin/internal/outbox/partition"
	"github.com/bilmora/genpin/internal/wait"
)

// discardPinningTransactions discards the uncommitted transactions that keep a full disk from being trimmed. A log is
// trimmed from its beginning, so a staged part retains all later entries of its partition.
func (m *maintenance) discardPinningTransactions(ctx context.Context, disk *diskMonitor) error {
	return wait.Repeat(ctx, m.node.Logger, maintenanceInterval, "cannot discard a staged transaction", func() (err error) {
		if disk.checkSpace() == nil {
			return nil
		}
		diskBytes := disk.totalBytes.Load()
		for _, member := range m.groups.livePartitions {
			if !member.group.GetTermState().IsLeader || disk.checkOwnSpace() != nil && member.group.HasSuccessor() {
				continue
			}
			for _, pin := range member.listPins() {
				// A disk that is full for another reason, such as an outage of the archive, costs no transaction.
				pinnedBytes := member.group.CountLogBytes(pin.FirstOffset, pin.LastOffset)
				if pinnedBytes >= pin.OwnBytes+diskBytes/uint64(4*len(m.groups.livePartitions)) || pinnedBytes >= diskBytes/2 {
					m.node.Logger.Warn("discarding a staged transaction that keeps a full disk from being trimmed", "stream", pin.Record.Name, "pinned_bytes", pinnedBytes)
					err = errors.Join(err, member.discardTransaction(ctx, pin))
				}
			}
		}
		return err
	})
}

func (m *partitionMember) listPins() []partition.Pin {
	m.stateMutex.RLock()
	defer m.stateMutex.RUnlock()
	return m.state.ListPins()
}

func (m *partitionMember) discardTransaction(ctx context.Context, pin partition.Pin) error {
	term, err := m.lockTerm(ctx)
	if err != nil {
		return err
	}
	defer m.leaderMutex.Unlock()
	if record := term.PlanDiscard(pin.Record); record != nil {
		return m.proposeLocked(term, term.NewHeader(record, entry.EmptySize), &entry.Builder{})
	}
	return nil
}
