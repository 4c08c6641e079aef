package outbox

import (
	"context"

	"github.com/bilmora/genpin/internal/outbox/partition"
	"github.com/bilmora/genpin/internal/outbox/sequencer"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/wait"
)

// This file gives the leader's sequencer.ProgressReports its inputs.

// beginProgressCall returns the number under which a SyncCuts call reports.
func (m *sequencerMember) beginProgressCall() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.reports.BeginCall(m.group.GetTermState().Term)
}

// recordProgress notes committed positions that a partition's leader on another node has reported.
func (m *sequencerMember) recordProgress(callNumber uint64, progress *outboxpb.PartitionProgress) error {
	m.mutex.Lock()
	err := m.reports.Record(callNumber, int(progress.Partition), partition.DecodePositions(progress.Positions))
	m.mutex.Unlock()
	wait.Notify(m.workSignal)
	return err
}

// discardProgress returns nil once every cut that uses an earlier report of set is committed, or never will be.
func (m *sequencerMember) discardProgress(ctx context.Context, set int) error {
	term := m.group.GetTermState().Term
	// Only one draft exists at a time, so none that has used a report is outstanding.
	_, err := m.commitDraft(func(*sequencer.Draft) error {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.reports.Discard(m.node.Config.Outbox.GetSetPartitions(set))
		return nil
	})
	if err != nil {
		return err
	}
	// The successor of a deposed leader has reports of its own.
	if _, err := m.cuts.SyncHead(ctx); err != nil {
		return err
	}
	if state := m.group.GetTermState(); !state.IsLeader || state.Term != term {
		return m.route.NewNotLeader()
	}
	return nil
}
