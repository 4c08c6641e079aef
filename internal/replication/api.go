package replication

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	"github.com/bilmora/genpin/internal/leadership"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/timing"
)

// MaxEntryBytes is the largest proposal.
const MaxEntryBytes = 64 << 20

// HostConfig configures a Host. All its groups have the same members.
type HostConfig struct {
	// Name is this member's name and must be in Members.
	Name string
	// Members is the newest view that this member knows. Host.SetMembers supplies later ones.
	Members membership.View
	// OnMembers, if set, is called with each later view, from one goroutine.
	OnMembers func(membership.View)
	// AreChangesEnabled, if set, reports whether every member can read a configuration entry. Until then a leader
	// appends none, so it demotes no silent voter. It must not block.
	AreChangesEnabled func() bool
	// IsViewConfirmed, if set, reports whether this process has learned the members from outside the group since its
	// start, and has passed them to Host.SetMembers. A cold start waits for that. It must not block.
	IsViewConfirmed func() bool
	// FS and Directory locate the data: one subdirectory per group.
	FS        vfs.FS
	Directory string
	Logger    *slog.Logger
	// Dial returns a connection to a member. The Host does not close it.
	Dial func(member string) (*grpc.ClientConn, error)
	// Registrar receives the replication service in NewHost.
	Registrar grpc.ServiceRegistrar
	// Timing gives the length of a tick, unless TickInterval is set. Heartbeats are 2 ticks apart, and the election
	// timeout is 13 to 16 ticks in a group of 3 that had a leader.
	Timing       timing.Profile
	TickInterval time.Duration
	// GetReach, if set, is called at every tick for this member's position among the sites.
	GetReach func() leadership.Reach
	// FailsOverQuickly halves the heartbeat interval and the followers' election timeout. It is off because it doubles
	// the idle messages, and a busy leader is deposed sooner. Set it where reads wait for a failover (journal/raft-elections.md).
	FailsOverQuickly bool
	// UnsafeSkipMembers names members that recovery does not wait for at this start. It restores
	// availability when a member is gone and cannot be replaced by an empty one. It is off because
	// acknowledged entries are lost if this member's disk is old and only a skipped member has
	// them (journal/raft-recovery.md).
	UnsafeSkipMembers []string
}

// GroupConfig configures one group of a Host.
type GroupConfig struct {
	// Name identifies the group on every member and names its subdirectory.
	Name         string
	StateMachine StateMachine
	// A snapshot is taken after SnapshotEntries entries (default 10,000) or SnapshotBytes bytes of
	// entries (default 64 MiB), whichever comes first, but a large snapshot is followed by at least
	// four times its size in entries.
	SnapshotEntries int
	SnapshotBytes   int
	// CacheBytes is the size of the newest entries that stay in memory. The default is 32 MiB.
	CacheBytes int
	// MaxPendingBytes bounds the proposals that are not yet applied; Propose blocks at the bound.
	// The default is 64 MiB. The last accepted proposal may exceed the bound.
	MaxPendingBytes int
	// SegmentBytes is the size of a log segment file. The default is 64 MiB.
	SegmentBytes int
	// DefersCommitNotices lets the leader tell a follower of a commit with the Host's next message to it, at the
	// latest with the next heartbeat. That saves a message and a wake-up of each follower per commit. It is off
	// because followers apply later; set it where they need not be prompt, or where another message follows each
	// commit (journal/visibility.md).
	DefersCommitNotices bool
	// ResumesFromMinority lets the group continue without an operator after a majority has lost its disks. It is off because
	// committed entries may then be missing. Set it if the application rebuilds its state in every epoch (GetEpoch).
	ResumesFromMinority bool
	// UsesReserve lets the group take entries at SpaceExhausted. Set it for a small log whose entries allow the others to be trimmed.
	UsesReserve bool
}

// StateMachine is the replicated state of a group. Its methods are called from one goroutine, with
// no lock of this package held. They must be deterministic and must not call Propose or a method
// that waits for the applied index. The state must be empty when the group is added.
type StateMachine interface {
	// Apply applies a committed entry and returns the result for its proposer. Indexes increase,
	// with a gap at each leader election and each configuration. Apply may retain data and must not modify it.
	Apply(index uint64, data []byte) any
	// Snapshot encodes the state after the last Apply, in at most MaxEntryBytes.
	Snapshot() ([]byte, error)
	// Restore replaces the state with a snapshot taken at index, which exceeds every index applied
	// before. It is called at a restart, and when a member is behind the leader's trim point.
	Restore(index uint64, snapshot []byte) error
}

// Entry is a committed log entry. Data is empty for the entry that each new leader appends and for a
// configuration, and must not be modified.
type Entry struct {
	Index uint64
	Data  []byte
}

// TermState is a member's view of the current term.
type TermState struct {
	// Term is raised before the member sends any message of that term.
	Term uint64
	// Serving is false before recovery completes and after the Host stops. Term is then
	// meaningless and must not count towards a quorum.
	Serving bool
	// IsLeader is true if the member leads Term and has applied an entry of Term, so that its state
	// machine includes everything committed in earlier terms.
	IsLeader bool
}

// Leadership is a TermState with the leader's name, which is empty if no leader is known.
type Leadership struct {
	TermState
	Leader string
}

// Status describes a member for operators.
type Status struct {
	Leadership
	// Recovery says what a member that is not serving is doing. It is empty for a serving member.
	Recovery string
	// Blocker is set if this member or a peer has a disk that needs an operator's attention. It says what to do.
	Blocker string
	// WaitingFor names the members whose responses or lost disks recovery is waiting for. A serving member waits for a silent
	// voter if there is no majority without it, and there would be one with the demoted member.
	WaitingFor []string
	// NonVoters names the members that a serving member knows to be demoted, or to have yet to join or leave.
	NonVoters []string
	// SettledNonVoters is NonVoters once the latest change of the voters is complete on this member's disk, so that
	// recovery omits them.
	SettledNonVoters []string
	// Unheard names the members from which a leader has accepted no Raft message for an election timeout, or whose
	// disks are stalled.
	Unheard []string
	// The log holds the entries FirstIndex to LastIndex.
	FirstIndex   uint64
	LastIndex    uint64
	CommitIndex  uint64
	AppliedIndex uint64
	// LogBytes is the size of the retained entries on disk.
	LogBytes uint64
}

// NotLeaderError reports that a proposal was refused and will never be applied.
type NotLeaderError struct {
	// Leader is the member to try next. It is empty if no leader is known.
	Leader string
}

func (e *NotLeaderError) Error() string {
	if e.Leader == "" {
		return "this member is not the leader, and no leader is known"
	}
	return fmt.Sprintf("this member is not the leader; the leader is %q", e.Leader)
}

var (
	// ErrUnknownOutcome reports that a proposal may or may not be applied.
	ErrUnknownOutcome = errors.New("the outcome of the proposal is unknown")
	// ErrNotServing reports that the member is recovering or stopped.
	ErrNotServing = errors.New("the member is recovering or stopped")
	// ErrTrimmed reports that the requested entries are below the first retained index.
	ErrTrimmed = errors.New("the log entries were trimmed")
	// ErrNotCommitted reports that this member does not yet know the requested entry as committed.
	ErrNotCommitted = errors.New("the log entry is not committed on this member")
)
