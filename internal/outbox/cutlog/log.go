// Package cutlog gives every outbox node access to the committed cuts, which define the generations.
//
// The newest cuts are in memory on every node. Older ones are in the sequencer's Raft log. A node of set 0 is a member
// of that group and uses Local. Any other node uses Remote, which calls set 0.
//
// Invariants:
//   - A Log holds only committed cuts, and its head never goes backwards.
//   - The head may be behind. Only the Sync methods are linearizable.
package cutlog

import (
	"context"
	"log/slog"
	"time"

	"github.com/bilmora/genpin/internal/lineage"
	"github.com/bilmora/genpin/internal/outbox/router"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/schema"
)

// Head is the newest committed cut that a node knows, with the schema and the lineage in effect. It is immutable.
type Head struct {
	// Cut is nil until the node knows one.
	*outboxpb.Cut
	SchemaIndex *schema.Index
	// Lineage hides that of Cut, which only some cuts have.
	Lineage lineage.Lineage
	// ApplyTime is when this node learned of the cut.
	ApplyTime time.Time
	// LiveGeneration is at least the newest generation with a live event.
	LiveGeneration uint64
}

// Log is one node's access to the committed cuts. It is safe for concurrent use.
type Log interface {
	// GetHead returns the head, which is never nil.
	GetHead() *Head
	// GetHeadCut returns the head's cut, or nil.
	GetHeadCut() *outboxpb.Cut
	// GetLineage returns the head's lineage, which covers every head that was loaded earlier.
	GetLineage() lineage.Lineage
	// WatchHead returns a channel that is closed when the head may have changed.
	WatchHead() <-chan struct{}
	// WakeWaiters closes the channels of WatchHead. The node calls it periodically, so that WaitForHead can time out.
	WakeWaiters()
	// WaitForHead returns the first head for which isSatisfied is true. It fails once the node has been out of
	// contact with the sequencer for the contact timeout, so that the caller can try another node.
	WaitForHead(ctx context.Context, isSatisfied func(*Head) bool) (*Head, error)
	// WaitForOffset is WaitForHead for a cut that covers offset of a partition.
	WaitForOffset(ctx context.Context, partition int, offset uint64) (*Head, error)

	// SyncHead returns a head that includes every cut committed before the call, once the head check has passed.
	// Until then, and while there is a blocker, the head and the partitions that match it may be from old disks, so
	// no request may be answered from them.
	SyncHead(ctx context.Context) (*Head, error)
	// SyncUncheckedHead is SyncHead for the head check itself, and for the health checks that it
	// depends on.
	SyncUncheckedHead(ctx context.Context) (*Head, error)
	// SyncHeadCut returns the cut of SyncHead.
	SyncHeadCut(ctx context.Context) (*outboxpb.Cut, error)

	// ReadCuts returns 1 to maxCount successive cuts from first, which must be at most the head's generation.
	// If the lineage has skipped first, they begin with the next generation.
	ReadCuts(ctx context.Context, first uint64, maxCount int) ([]*outboxpb.Cut, error)
	// ReadTail returns up to maxCount cuts as ReadCuts does, and false if the first is not in memory.
	ReadTail(first uint64, maxCount int) ([]*outboxpb.Cut, bool)
	// GetOldestGeneration returns the oldest cut that every member of the sequencer retains.
	GetOldestGeneration(trimGeneration uint64) uint64
	// FindGeneration returns the first generation that covers offset of a partition; the head must cover it.
	// If the cuts before it are trimmed, the result is an upper bound.
	FindGeneration(ctx context.Context, partition int, offset uint64) (generation uint64, isExact bool, err error)

	// GetBlockers returns the causes of CheckBlockers, which the caller may set.
	GetBlockers() *Blockers
	// CheckBlockers returns HISTORY_MISMATCH while the sequencer or this set has the wrong disks, and OUTBOX_UNAVAILABLE
	// while the head check cannot read the backup location.
	CheckBlockers() error
	// ConfirmBlockers is CheckBlockers for a request. A producer takes HISTORY_MISMATCH as final, so one that this node
	// has learned from the sequencer's leader is returned only if that repeats it now, and otherwise is OUTBOX_UNAVAILABLE.
	// So is that of a leader with Blockers.IsAlone.
	ConfirmBlockers() error
}

// Config is what a Log needs from its node.
type Config struct {
	NodeName string
	// OnFormatVersion, unless it is nil, gets the format version of each cut before that becomes the head.
	OnFormatVersion func(version uint32)
	Logger          *slog.Logger
	Router          *router.Router
	// Route leads to the sequencer. Local needs its Group.
	Route *router.Route
	// PartitionCount includes the bulk partition. Every cut must have it, and Layout.
	PartitionCount int
	Layout         []uint32
	// TailCutCount bounds the cuts that stay in memory.
	TailCutCount int
	// ExtraRetainedCuts are kept below the trim generation, for the receipts of late retries.
	ExtraRetainedCuts uint64
}
