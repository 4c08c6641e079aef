package replication

import (
	"context"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
)

// The entries between two snapshots total at least snapshotAmortization times the first one's size.
const snapshotAmortization = 4

// applier feeds committed entries to the state machine and takes its snapshots.
type applier struct {
	*Group
	incarnation *incarnation

	entriesSinceSnapshot int
	bytesSinceSnapshot   int
	lastSnapshotBytes    int
}

func (g *Group) runApplier(ctx context.Context, current *incarnation) error {
	a := applier{Group: g, incarnation: current}
	for ctx.Err() == nil {
		g.mutex.Lock()
		snapshotIndex, entries := current.member.getApplyWork(g.appliedIndex.Load())
		g.mutex.Unlock()
		var err error
		switch {
		case snapshotIndex != 0:
			err = a.restoreSnapshot(snapshotIndex)
		case len(entries) > 0:
			err = a.applyEntries(entries)
		default:
			select {
			case <-g.wakeApplier:
			case <-ctx.Done():
			}
		}
		if err != nil && !errors.Is(err, errStale) {
			return err
		}
	}
	return nil
}

func (a *applier) restoreSnapshot(index uint64) error {
	stored, err := a.incarnation.disk.loadSnapshot(index)
	if err != nil {
		return err
	}
	if err := a.config.StateMachine.Restore(index, stored.data); err != nil {
		return fmt.Errorf("restore snapshot %d: %w", index, err)
	}
	a.entriesSinceSnapshot, a.bytesSinceSnapshot, a.lastSnapshotBytes = 0, 0, len(stored.data)
	a.recordApplied(stored.id, nil, nil)
	return nil
}

func (a *applier) applyEntries(entries []*raftpb.Entry) error {
	entries, err := a.incarnation.disk.loadEntries(entries)
	if err != nil {
		return err
	}
	entries, endsWithBoundary := a.incarnation.disk.cutAtBoundary(entries)
	results := make([]any, len(entries))
	for i, entry := range entries {
		if data := getApplicationData(entry); len(data) > 0 {
			results[i] = a.config.StateMachine.Apply(entry.GetIndex(), data)
		}
	}
	last := getEntryID(entries[len(entries)-1])
	a.recordApplied(last, entries, results)

	a.entriesSinceSnapshot += len(entries)
	a.bytesSinceSnapshot += sumEntryBytes(entries)
	isDue := a.entriesSinceSnapshot >= a.config.SnapshotEntries || a.bytesSinceSnapshot >= a.config.SnapshotBytes
	isAmortized := a.bytesSinceSnapshot >= snapshotAmortization*a.lastSnapshotBytes
	if needsSnapshot := endsWithBoundary || (isDue && isAmortized); !needsSnapshot {
		return nil
	}
	data, err := a.config.StateMachine.Snapshot()
	if err != nil {
		return fmt.Errorf("take snapshot %d: %w", last.index, err)
	}
	if len(data) > MaxEntryBytes {
		return fmt.Errorf("snapshot %d has %d bytes, the limit is %d", last.index, len(data), MaxEntryBytes)
	}
	a.entriesSinceSnapshot, a.bytesSinceSnapshot, a.lastSnapshotBytes = 0, 0, len(data)
	a.stepMember(func(m *member) { m.addSnapshot(snapshot{last, data}) })
	return nil
}

// recordApplied publishes the applied index and completes the proposals up to it.
func (g *Group) recordApplied(last entryID, entries []*raftpb.Entry, results []any) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.appliedTerm = last.term
	g.appliedIndex.Store(last.index)
	g.appliedChanged.Notify()
	g.publishLeadership()
	for len(g.proposals) > 0 && g.proposals[0].Index <= last.index {
		proposal := g.proposals[0]
		g.proposals[0], g.proposals = nil, g.proposals[1:]
		offset := len(entries) - 1 - int(last.index-proposal.Index)
		if offset >= 0 && entries[offset].GetTerm() == proposal.Term {
			g.completeProposal(proposal, results[offset], nil)
		} else {
			g.completeProposal(proposal, nil, ErrUnknownOutcome)
		}
	}
	g.publishOutput()
}
