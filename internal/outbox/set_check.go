package outbox

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/entry"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/outbox/cutlog"
	"github.com/bilmora/genpin/internal/outbox/partition"
	"github.com/bilmora/genpin/internal/outbox/router"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/replication"
	"github.com/bilmora/genpin/internal/wait"
)

// A set that starts without a serving majority may have empty or old disks, and only the cuts can show that. So in each Raft epoch
// a partition outside set 0 takes requests and reports progress only after all partitions of its set were compared with the head.
// Its leader then commits an epoch marker: a data entry without events. The marker tells later leaders of the epoch that the
// check has passed. Its cut tells the set's disks from empty ones, even if the set never gets an append.
//
// Set 0 needs the comparison too, because each group recovers from its own most complete member, so the sequencer can be ahead of a
// partition. It has no markers: every term repeats the comparison until the partition has a data entry of the epoch.

// logCheckInterval separates the comparisons of monitorLogs.
const logCheckInterval = time.Second

// syncHeadForCheck returns the head for checkSet. Until the epoch has a marker, the sequencer may hold uncut positions of
// the disks that this set ran on before. Those are discarded first, or a later cut could claim what no check has seen.
func (m *partitionMember) syncHeadForCheck(ctx context.Context, term uint64) (*cutlog.Head, error) {
	head, err := m.cuts.SyncHead(ctx)
	if err != nil || !m.needsEpochMarker(term) || head.FormatVersion < format.V4 {
		return head, err
	}
	callContext, cancel := context.WithTimeout(ctx, m.node.Timing.GetLeaderTimeout())
	defer cancel()
	request := &outboxpb.DiscardProgressRequest{Set: uint32(m.node.Spec.Set)}
	// SyncHead has found the sequencer's leader.
	_, err = router.CallOnce(m.groups.sequencerRoute, func(client router.Client) (*outboxpb.DiscardProgressResponse, error) {
		return client.DiscardProgress(callContext, request)
	})
	if err == nil {
		// The node that has confirmed this one's views may have been cut off while this set grew.
		leader, _ := m.groups.sequencerRoute.WatchLeader()
		err = m.node.ExchangeViews(callContext, leader)
	}
	if err != nil {
		return nil, apierror.New(apierror.OutboxUnavailable, "%s cannot check the disks of outbox set %d: %v",
			m.node.Name, request.Set, err)
	}
	return m.cuts.SyncHead(ctx)
}

// checkSet returns HISTORY_MISMATCH if this partition lacks what head claims, or if term needs the other partitions checked and one does.
// This member must have applied all entries of earlier terms.
func (m *partitionMember) checkSet(ctx context.Context, term uint64, head *outboxpb.Cut) error {
	if m.needsSiblingCheck(term) {
		return m.groups.checkPartitions(ctx, head)
	}
	return m.checkPartition(ctx, head)
}

// needsSiblingCheck is not true in every term, because the check of a sibling waits while this node copies its log.
func (m *partitionMember) needsSiblingCheck(term uint64) bool {
	return m.getEnd().ByteCount == 0 || !m.hasEntryInEpoch(term)
}

// checkPartitions returns HISTORY_MISMATCH if a partition of this set lacks what cut claims.
func (g *groups) checkPartitions(ctx context.Context, cut *outboxpb.Cut) error {
	for _, member := range g.allPartitions {
		if err := member.checkPartition(ctx, cut); err != nil {
			return err
		}
	}
	return nil
}

// checkPartition is compareWithCut for the committed entries. Only a mismatch needs a read barrier: a follower or a deposed
// leader may not have applied them all.
func (m *partitionMember) checkPartition(ctx context.Context, cut *outboxpb.Cut) error {
	if m.compareWithCut(cut) == nil {
		return nil
	}
	if err := m.WaitForCommitted(ctx); err != nil {
		return err
	}
	return m.compareWithCut(cut)
}

// compareWithCut returns HISTORY_MISMATCH unless the applied entries include the position at which cut ends.
func (m *partitionMember) compareWithCut(cut *outboxpb.Cut) error {
	m.stateMutex.RLock()
	historyID, position := m.state.HistoryID, m.state.GetEnd()
	m.stateMutex.RUnlock()
	if historyID != 0 && historyID != cut.HistoryId {
		return apierror.New(apierror.HistoryMismatch, "%s belongs to history %d, but the sequencer to history %d. Put the right disks back and restart the outbox nodes",
			m.name, historyID, cut.HistoryId)
	}
	claimed := partition.Position{Offset: cut.Offsets[m.index], ByteCount: cut.ByteCounts[m.index]}
	if partial := cut.PartialEntry; partial != nil && int(partial.Partition) == m.index {
		claimed = partition.DecodePosition(partial.End)
	}
	isLongEnough := position.Offset >= claimed.Offset && position.ByteCount >= claimed.ByteCount
	if isLongEnough && (claimed.Offset == 0 || m.node.Spec.Set == 0) {
		return nil
	}
	if isLongEnough && position.Offset > claimed.Offset {
		// A longer log can be from other disks, whose last entries were never cut.
		position = partition.Position{Offset: claimed.Offset}
		_, err := entry.VisitLog(m.group, claimed.Offset, claimed.Offset, 1, func(_ uint64, decoded *entry.Entry) error {
			position.ByteCount = decoded.Header.ByteCount
			return nil
		})
		if errors.Is(err, replication.ErrTrimmed) {
			return nil
		} else if err != nil {
			return apierror.New(apierror.OutboxUnavailable, "%s cannot read offset %d of %s: %v", m.node.Name, claimed.Offset, m.name, err)
		}
	}
	if position.Offset != claimed.Offset || position.ByteCount != claimed.ByteCount {
		return m.newWrongDisksError("%d bytes at offset %d, but the generations hold %d bytes at offset %d",
			position.ByteCount, position.Offset, claimed.ByteCount, claimed.Offset)
	}
	if len(cut.Terms) == 0 || cut.Terms[m.index] == 0 {
		return nil
	}
	if term := m.group.GetEntryTerm(claimed.Offset); term != 0 && term != cut.Terms[m.index] {
		return m.newWrongDisksError("an entry of term %d at offset %d, but the generations hold one of term %d", term, claimed.Offset, cut.Terms[m.index])
	}
	return nil
}

func (m *partitionMember) newWrongDisksError(template string, arguments ...any) error {
	return apierror.New(apierror.HistoryMismatch, "outbox set %d has empty or old disks: %s has %s. "+
		"Put the set's own disks back and restart its nodes. If those are lost for good, restore the cluster with genpin restore",
		m.node.Spec.Set, m.name, fmt.Sprintf(template, arguments...))
}

// addTerms sets the terms of positions, which must be applied, so that their cuts identify this log.
func (m *partitionMember) addTerms(positions []partition.Position) {
	for index := 0; index < len(positions) && m.node.Spec.Set != 0; index++ {
		positions[index].Term = m.group.GetEntryTerm(positions[index].Offset)
	}
}

// hasEntryInEpoch reports whether this partition has applied a data entry in the epoch of term. It is true in epoch 0, which
// only logs of release a358601 have.
func (m *partitionMember) hasEntryInEpoch(term uint64) bool {
	return replication.GetEpoch(m.group.GetEntryTerm(m.getEnd().Offset)) == replication.GetEpoch(term)
}

func (m *partitionMember) needsEpochMarker(term uint64) bool {
	return m.node.Spec.Set != 0 && !m.hasEntryInEpoch(term)
}

// isCheckedLeader reports whether this member leads a partition whose positions may be reported to the sequencer.
func (m *partitionMember) isCheckedLeader() bool {
	state := m.group.GetTermState()
	return state.IsLeader && (m.checkedTerm.Load() == state.Term || !m.needsEpochMarker(state.Term))
}

// commitEpochMarkers starts each term that needs a marker, without waiting for a request.
func (m *partitionMember) commitEpochMarkers(ctx context.Context) error {
	for ctx.Err() == nil {
		leadership, changed := m.group.WatchLeadership()
		if !leadership.IsLeader || !m.needsEpochMarker(leadership.Term) {
			_ = wait.Receive(ctx, changed)
			continue
		}
		// monitorLogs reports a mismatch.
		if _, err := m.lockTerm(ctx); err == nil {
			m.leaderMutex.Unlock()
		}
		_ = wait.Sleep(ctx, heartbeatInterval)
	}
	return nil
}

// monitorLogs blocks this node while a partition of this set lacks what the head claims.
func (g *groups) monitorLogs(ctx context.Context) error {
	for ctx.Err() == nil {
		if head := g.cuts.GetHeadCut(); head != nil {
			// A log that is behind blocks no other partition unless that needs the check.
			if slices.ContainsFunc(g.allPartitions, func(m *partitionMember) bool { return m.needsSiblingCheck(m.group.GetTermState().Term) }) {
				g.catchUp.recordStart(time.Now())
			} else {
				g.catchUp.recordCompletion()
			}
			err := g.checkPartitions(ctx, head)
			if apierror.GetReason(err) != apierror.OutboxUnavailable {
				g.catchUp.recordCompletion()
			}
			if err == nil {
				g.cuts.GetBlockers().Set.Store(nil)
			} else if failure := apierror.FromError(err); failure.Reason == apierror.HistoryMismatch && g.cuts.GetBlockers().Set.Swap(failure) == nil {
				g.node.Logger.Error(failure.Message)
			}
		}
		_ = wait.SleepAligned(ctx, logCheckInterval)
	}
	return nil
}
