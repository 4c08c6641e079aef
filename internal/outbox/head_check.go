package outbox

import (
	"context"
	"math/rand/v2"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/lineage"
	"github.com/bilmora/genpin/internal/outbox/cutlog"
	"github.com/bilmora/genpin/internal/outbox/sequencer"
	"github.com/bilmora/genpin/internal/outbox/upgrade"
	"github.com/bilmora/genpin/internal/wait"
)

// This file gives the leader's sequencer.HeadCheck its inputs, and acts on its result.

// updateHeadCheck calls update with the check of term, unless this member no longer leads that.
func (m *sequencerMember) updateHeadCheck(term uint64, update func(*sequencer.HeadCheck)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if state := m.group.GetTermState(); !state.IsLeader || state.Term != term {
		return
	}
	if m.headCheckTerm != term {
		m.headCheckTerm = term
		m.headCheck = sequencer.HeadCheck{}
	}
	m.headCheck.IsCold = m.cuts.RequireHeadCheck() != nil
	update(&m.headCheck)
	m.cuts.GetBlockers().IsAlone.Store(!m.headCheck.HasWitness && m.node.GetOwnView().CountMembers() == 1)
	blocker := m.headCheck.GetBlocker()
	if previous := m.cuts.GetBlockers().Sequencer.Swap(blocker); blocker != nil && previous == nil {
		m.node.Logger.Error(blocker.Message)
	}
}

// syncLeaderHead returns the unchecked head and the term in which it was read, or NOT_LEADER.
func (m *sequencerMember) syncLeaderHead(ctx context.Context) (_ *cutlog.Head, term uint64, _ error) {
	state := m.group.GetTermState()
	if !state.IsLeader {
		return nil, 0, m.route.NewNotLeader()
	}
	head, err := m.cuts.SyncUncheckedHead(ctx)
	return head, state.Term, err
}

// syncHeadWithCoordinator is syncLeaderHead for a SyncHead call. It records what a coordinator leader reports.
func (m *sequencerMember) syncHeadWithCoordinator(ctx context.Context, request *genpinv1.SyncHeadRequest) (*cutlog.Head, error) {
	head, term, err := m.syncLeaderHead(ctx)
	if err != nil {
		return nil, err
	}
	var isValid, isCutDue bool
	m.updateHeadCheck(term, func(check *sequencer.HeadCheck) {
		isValid = check.RecordCoordinatorReport(head.Cut, head.Lineage, request)
		isCutDue = check.IsCold
	})
	if isValid {
		m.recordStoreProgress(request)
	}
	if isCutDue {
		wait.Notify(m.workSignal)
	}
	if err := m.cuts.CheckBlockers(); apierror.GetReason(err) == apierror.HistoryMismatch {
		return nil, err
	}
	return head, nil
}

// comparePeerHead returns nil if this member leads, and an outbox node at generation of historyID can follow it.
func (m *sequencerMember) comparePeerHead(ctx context.Context, historyID, generation uint64) error {
	head, term, err := m.syncLeaderHead(ctx)
	if err != nil {
		return err
	}
	err = m.route.NewNotLeader()
	m.updateHeadCheck(term, func(check *sequencer.HeadCheck) {
		err = check.RecordPeerHead(head.Cut, head.Lineage, historyID, generation)
	})
	return err
}

// commitEpochStart commits the first cut after a cold start, if that is outstanding. It fails until the head check has
// passed. The caller holds proposalMutex, and leads term.
func (m *sequencerMember) commitEpochStart(term uint64) error {
	checkError := m.cuts.RequireHeadCheck()
	if checkError == nil {
		return nil
	}
	var epoch uint64
	var hasPassed bool
	m.updateHeadCheck(term, func(check *sequencer.HeadCheck) { epoch, hasPassed = check.GetClaimedEpoch() })
	if !hasPassed {
		return checkError
	}
	head := m.cuts.GetHead()
	draft := sequencer.NewDraft(head.Cut, head.SchemaIndex.Schema, head.Lineage)
	// Format version 3 has no epochs, so old disks would use numbers again. Only a running node of that version justifies
	// this risk. One that is down is refused until it is upgraded.
	if head.FormatVersion < format.V4 && !upgrade.IsOutdatedNodeRunning(m.ctx, m.node) {
		draft.UpgradeFormat(format.Current, rand.Uint64())
	} else {
		draft.BeginEpoch(epoch, rand.Uint64())
	}
	if err := m.commitCut(term, draft.Cut); err != nil {
		return err
	}
	m.node.Logger.Info("continuing after a cold start",
		"epoch", lineage.GetEpoch(draft.Cut.Generation), "parent_generation", head.Generation, "generation", draft.Cut.Generation)
	return nil
}
