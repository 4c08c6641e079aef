package replication

import (
	"context"
	"fmt"

	"github.com/bilmora/genpin/internal/wire"
)

// Proposal is an entry that the leader has appended to its log.
type Proposal struct {
	Index, Term uint64

	bytes  int
	done   chan struct{}
	result any
	err    error
}

// Done is closed when Wait would not block.
func (p *Proposal) Done() <-chan struct{} { return p.done }

// Wait returns Apply's result. If the member loses the leadership before the entry is committed, or
// ctx ends, the error matches ErrUnknownOutcome.
func (p *Proposal) Wait(ctx context.Context) (any, error) {
	select {
	case <-p.done:
		return p.result, p.err
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %w", ErrUnknownOutcome, ctx.Err())
	}
}

// Propose copies non-empty data to the log, in call order, without waiting for the commit. It
// blocks only at MaxPendingBytes and during a leadership transfer. After an error (*NotLeaderError,
// or that of ctx) the entry is never applied.
func (g *Group) Propose(ctx context.Context, data []byte) (*Proposal, error) {
	return g.proposeIf(ctx, [][]byte{data}, func(uint64) bool { return true })
}

// ProposeInTerm is Propose, but fails with *NotLeaderError unless this member leads term.
// Several entries get consecutive indexes and share one write and one message to each follower.
// The Proposal is then that of the last entry.
func (g *Group) ProposeInTerm(ctx context.Context, term uint64, entries ...[]byte) (*Proposal, error) {
	return g.proposeIf(ctx, entries, func(currentTerm uint64) bool { return currentTerm == term })
}

func (g *Group) proposeIf(ctx context.Context, entries [][]byte, isTermAccepted func(uint64) bool) (*Proposal, error) {
	var clones [][]byte
	byteCount := 0
	for i, data := range entries {
		if len(data) == 0 {
			return nil, fmt.Errorf("entry %d of the proposal has 0 bytes, expected at least 1", i)
		}
		clones, byteCount = append(clones, wire.AppendInSteps(make([]byte, 0, len(data)), data)), byteCount+len(data)
	}
	if byteCount == 0 || byteCount > MaxEntryBytes {
		return nil, fmt.Errorf("the proposal has %d bytes, expected 1 to %d", byteCount, MaxEntryBytes)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for {
		m := g.getServingMember()
		if m == nil || !m.election.isLeader || !isTermAccepted(m.log.hardState.term) {
			return nil, &NotLeaderError{Leader: g.leadership.Leader}
		}
		if g.hasCapacity(m) {
			return g.appendProposal(m, clones, byteCount)
		}
		if err := g.waitForSignal(ctx, &g.capacityChanged); err != nil {
			return nil, err
		}
	}
}

func (g *Group) hasCapacity(m *member) bool {
	return g.pendingBytes < g.config.MaxPendingBytes && m.canPropose(g.config.MaxPendingBytes)
}

func (g *Group) appendProposal(m *member, entries [][]byte, byteCount int) (*Proposal, error) {
	id, err := m.propose(entries...)
	return g.trackProposal(id, byteCount+len(entries)*entryOverheadBytes, err)
}

// trackProposal takes the result of a member's proposal, which ends with the entry id.
func (g *Group) trackProposal(id entryID, byteCount int, err error) (*Proposal, error) {
	if err != nil {
		return nil, &NotLeaderError{}
	}
	proposal := &Proposal{Index: id.index, Term: id.term, bytes: byteCount, done: make(chan struct{})}
	g.proposals = append(g.proposals, proposal)
	g.pendingBytes += proposal.bytes
	g.publishOutput()
	return proposal, nil
}

func (g *Group) completeProposal(proposal *Proposal, result any, err error) {
	g.pendingBytes -= proposal.bytes
	proposal.result, proposal.err = result, err
	close(proposal.done)
}

// abandonProposals fails the uncommitted proposals of a member that no longer leads their term.
func (g *Group) abandonProposals() {
	m := g.getServingMember()
	for last := len(g.proposals) - 1; last >= 0; last-- {
		proposal := g.proposals[last]
		if m != nil && (proposal.Index <= m.commitIndex || m.election.isLeader && proposal.Term == m.log.hardState.term) {
			return
		}
		g.proposals[last], g.proposals = nil, g.proposals[:last]
		g.completeProposal(proposal, nil, ErrUnknownOutcome)
	}
}
