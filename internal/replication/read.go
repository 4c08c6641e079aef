package replication

import (
	"context"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
)

// ReadBarrier waits until this member, leader or follower, has applied every entry committed
// before the call, and returns an index that covers them. It retries across elections and recovery
// until ctx ends or the Host stops.
func (g *Group) ReadBarrier(ctx context.Context) (uint64, error) {
	index, err := g.fetchReadIndex(ctx)
	if err != nil {
		return 0, err
	}
	return index, g.WaitApplied(ctx, index)
}

func (g *Group) fetchReadIndex(ctx context.Context) (uint64, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	var requester *member
	var number uint64
	for {
		m := g.getServingMember()
		if m != nil && m != requester {
			requester, number = m, m.requestRead()
			g.publishOutput()
		}
		if m != nil && m.reads.confirmedNumber >= number {
			return m.reads.index, nil
		}
		if err := g.waitForSignal(ctx, &g.readsChanged); err != nil {
			return 0, err
		}
	}
}

// WaitApplied waits until the applied index reaches index, ctx ends or the Host stops.
func (g *Group) WaitApplied(ctx context.Context, index uint64) error {
	if g.appliedIndex.Load() >= index {
		return nil
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for g.appliedIndex.Load() < index {
		if err := g.waitForSignal(ctx, &g.appliedChanged); err != nil {
			return err
		}
	}
	return nil
}

// GetAppliedIndex returns the index of the last applied entry, without locking. It is raised after
// Apply returns and before the entry's Proposal completes.
func (g *Group) GetAppliedIndex() uint64 { return g.appliedIndex.Load() }

// GetEntryTerm returns the term of the applied entry at index, which may be trimmed. It returns 0 if the member
// is not serving, or more than maxTrimmedTerms terms were trimmed after that entry.
func (g *Group) GetEntryTerm(index uint64) uint64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	m := g.getServingMember()
	if m == nil {
		return 0
	}
	id, _ := m.log.getAllTerms().getID(index)
	return id.term
}

// ReadEntries returns consecutive committed entries from first to at most last (inclusive): at
// least one, and no more once maxBytes is reached. Callers loop. Errors: ErrTrimmed,
// ErrNotCommitted, ErrNotServing.
func (g *Group) ReadEntries(first, last uint64, maxBytes int) ([]Entry, error) {
	if first == 0 || first > last {
		return nil, fmt.Errorf("first is %d and last is %d, expected 1 <= first <= last", first, last)
	}
	current, selected, err := g.selectEntries(first, last, uint64(max(maxBytes, 0)))
	if err != nil {
		return nil, err
	}
	loaded, err := current.disk.loadEntries(selected)
	if errors.Is(err, errStale) {
		return nil, ErrTrimmed
	} else if err != nil {
		current.fail(err)
		return nil, fmt.Errorf("%w: %w", ErrNotServing, err)
	}
	entries := make([]Entry, 0, len(loaded))
	for _, entry := range loaded {
		entries = append(entries, Entry{Index: entry.GetIndex(), Data: getApplicationData(entry)})
		if maxBytes -= len(entry.Data); maxBytes <= 0 {
			break
		}
	}
	return entries, nil
}

func (g *Group) selectEntries(first, last, maxBytes uint64) (*incarnation, []*raftpb.Entry, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	m := g.getServingMember()
	if m == nil {
		return nil, nil, ErrNotServing
	}
	// After a repair, the state machine is ahead of the new incarnation's commit index for a moment.
	last = min(last, max(m.commitIndex, g.appliedIndex.Load()), m.log.terms.getLast().index)
	if first > last {
		return nil, nil, ErrNotCommitted
	}
	if first <= m.log.terms.getBase().index {
		return nil, nil, ErrTrimmed
	}
	entries, err := m.log.Entries(first, last+1, maxBytes)
	return g.current, entries, err
}

// AllowTrim lets this member discard entries up to index (inclusive). It trims to its newest
// snapshot at or below index. Call it on every member; math.MaxUint64 allows every snapshot.
func (g *Group) AllowTrim(index uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.allowedTrimIndex = max(g.allowedTrimIndex, index)
}
