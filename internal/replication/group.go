package replication

import (
	"context"
	"errors"
)

// Host runs this process's members of several groups.
type Host struct{}

// NewHost validates config and registers the replication service.
func NewHost(config HostConfig) (*Host, error) { return nil, errors.ErrUnsupported }

// AddGroup adds a group. It must be called before Run.
func (h *Host) AddGroup(config GroupConfig) (*Group, error) { return nil, errors.ErrUnsupported }

// Run runs the groups until ctx ends (nil) or storage fails (the error; the process must exit).
func (h *Host) Run(ctx context.Context) error { return errors.ErrUnsupported }

// Group is this process's member of one Raft group. All methods are safe for concurrent use.
type Group struct{}

// Proposal is an entry that the leader has appended to its log.
type Proposal struct{ Index, Term uint64 }

// Done is closed when Wait would not block.
func (p *Proposal) Done() <-chan struct{} { return nil }

// Wait returns Apply's result, or an error that matches ErrUnknownOutcome.
func (p *Proposal) Wait(ctx context.Context) (any, error) { return nil, errors.ErrUnsupported }

// Propose copies non-empty data to the log, in call order, without waiting for the commit. It
// blocks only at MaxPendingBytes. After an error (*NotLeaderError, ctx's) the entry is never applied.
func (g *Group) Propose(ctx context.Context, data []byte) (*Proposal, error) {
	return nil, errors.ErrUnsupported
}

// ProposeInTerm is Propose, but fails with *NotLeaderError unless this member leads term.
func (g *Group) ProposeInTerm(ctx context.Context, term uint64, data []byte) (*Proposal, error) {
	return nil, errors.ErrUnsupported
}

// ReadBarrier waits until this member, leader or follower, has applied every entry committed
// before the call, and returns an index that covers them. It retries across elections until ctx ends.
func (g *Group) ReadBarrier(ctx context.Context) (uint64, error) { return 0, errors.ErrUnsupported }

// WaitApplied waits until the applied index reaches index.
func (g *Group) WaitApplied(ctx context.Context, index uint64) error { return errors.ErrUnsupported }

// GetAppliedIndex returns the index of the last applied entry, without locking.
func (g *Group) GetAppliedIndex() uint64 { return 0 }

// ReadEntries returns consecutive committed entries from first to at most last (inclusive): at
// least one, and no more once maxBytes is reached. Callers loop. Errors: ErrTrimmed,
// ErrNotCommitted, ErrNotServing.
func (g *Group) ReadEntries(first, last uint64, maxBytes int) ([]Entry, error) {
	return nil, errors.ErrUnsupported
}

// AllowTrim lets this member discard entries up to index (inclusive). It trims to its newest
// snapshot at or below index. Call it on every member; math.MaxUint64 allows every snapshot.
func (g *Group) AllowTrim(index uint64) {}

// SetPreferredLeader makes this member, while it leads, transfer leadership to member once that is
// caught up. Call it with the same name on every member; "" clears it.
func (g *Group) SetPreferredLeader(member string) error { return errors.ErrUnsupported }

// GetTermState returns the current TermState from one atomic load.
func (g *Group) GetTermState() TermState { return TermState{} }

// WatchLeadership returns the current Leadership and a channel that is closed when it changes.
func (g *Group) WatchLeadership() (Leadership, <-chan struct{}) { return Leadership{}, nil }

// GetStatus returns the member's Status.
func (g *Group) GetStatus() Status { return Status{} }
