// Package backfill implements the methods of AppendService that load a store in bulk.
//
// A backfill has two records. The sequencer's says at which generations it began and ended. The bulk partition's says
// which chunks are staged. A chunk is first committed in the bulk partition, and the sequencer then admits it to a cut,
// at a rate that leaves the stores room for live events. Both groups are in set 0; other nodes only forward calls.
//
// Invariants:
//   - Chunks are staged in the order of their sequence numbers, each once.
//   - A chunk is acknowledged only after a committed cut holds its events.
package backfill

import (
	"context"
	"sync/atomic"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/entry"
	"github.com/bilmora/genpin/internal/fault"
	"github.com/bilmora/genpin/internal/outbox/cutlog"
	"github.com/bilmora/genpin/internal/outbox/ingest"
	"github.com/bilmora/genpin/internal/outbox/router"
	"github.com/bilmora/genpin/internal/outbox/sequencer"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/token"
	"github.com/bilmora/genpin/internal/wait"
)

// Sequencer is a node's member of the sequencer.
type Sequencer interface {
	// CommitCommand commits the successor of the head if edit changes it, and returns the resulting head.
	// No other cut is committed while edit runs.
	CommitCommand(ctx context.Context, edit func(*sequencer.Draft) error) (*cutlog.Head, error)
	// UpdatePausedStores marks the stores of draft that have no room for more chunks.
	UpdatePausedStores(draft *sequencer.Draft)
	// GetEndedBackfills and GetEndedNames cover every head that was loaded before the call.
	GetEndedBackfills() sequencer.EndedBackfills
	GetEndedNames() outboxpb.EndedNames
}

// Partition is a node's member of the bulk partition.
type Partition interface {
	// GetStream returns the applied record of a stream, or nil, and the offset of its newest data entry.
	GetStream(name string) (*outboxpb.StreamRecord, uint64)
	// WaitForCommitted waits until the member has applied every entry committed before the call.
	WaitForCommitted(ctx context.Context) error
	// LockTerm returns the term that the member leads, and excludes other proposals until it is unlocked.
	LockTerm(ctx context.Context) (Term, error)
}

// Term is the locked state of the bulk partition's leader, which includes its uncommitted proposals.
// Only GetNumber may be called after an unlock. The first five methods are those of partition.Leader.
type Term interface {
	GetByteCount() uint64
	GetBackfillRecord(store genpinv1.Store, beginGeneration uint64) *outboxpb.StreamRecord
	PlanChunk(chunk *genpinv1.BackfillChunk) (*outboxpb.StreamRecord, error)
	PlanNextChunk(store genpinv1.Store, beginGeneration, eventCount uint64, resumePosition []byte) (*outboxpb.StreamRecord, error)
	PlanBackfillEnd(store genpinv1.Store, beginGeneration uint64, phase genpinv1.BackfillPhase) *outboxpb.StreamRecord

	// GetNumber returns the Raft term.
	GetNumber() uint64
	// Propose queues an entry with record and body for the log. After an error it is never applied.
	Propose(record *outboxpb.StreamRecord, body *entry.Builder) error
	// Unlock releases the lock if nothing was decided under it.
	Unlock()
	// UnlockWithDecision releases the lock. confirm waits until every proposal so far is committed, and then returns
	// refusal, which may be nil.
	UnlockWithDecision(refusal error) (confirm func(context.Context) error)
}

// Admission decides whether a node takes a request.
type Admission interface {
	// AdmitChunk checks everything of chunk except its events, and counts it as queued until release is called.
	AdmitChunk(chunk *genpinv1.BackfillChunk) (release func(), err error)
	// CheckWritable returns an error if the node must not propose new data to the bulk partition.
	CheckWritable() error
	// CheckSets returns an error while another set has no serving node.
	CheckSets() error
	// WaitForEarlierWrites returns once the cuts cover every live write from before the current epoch.
	WaitForEarlierWrites(ctx context.Context) error
	// CheckSchema runs encode, and returns its refusal only under rules that were read linearizably.
	CheckSchema(ctx context.Context, encode func(ingest.Rules) *apierror.Error) error
}

// Config is what a Service needs from its node.
type Config struct {
	Cuts           cutlog.Log
	SequencerRoute *router.Route
	BulkRoute      *router.Route
	// BulkIndex is the bulk partition's index in a cut.
	BulkIndex int
	// Sequencer and Bulk are used only in set 0.
	Sequencer Sequencer
	Bulk      Partition
	Admission Admission
	// GetStream is the method of AppendService.
	GetStream func(context.Context, *genpinv1.GetStreamRequest) (*genpinv1.StreamState, error)
	ReadLog   ReadLog
	SetCount  int
	// RecordProposal updates the metrics for a chunk that the node has proposed.
	RecordProposal func(*ingest.Encoder)
	Budget         *ingest.Budget
	Layout         *entry.Layout
	Tokens         token.Codec
	Faults         *fault.Injector
	// IdleTimeout is how long a backfill may make no progress before it expires.
	IdleTimeout time.Duration
}

// Service implements BeginBackfill, StageBackfillChunk and EndBackfill.
type Service struct {
	config               Config
	checkpointByStore    [genpinv1.Store_STORE_DOCUMENT + 1]atomic.Pointer[liveCheckpoint]
	earlierWritesByStore [genpinv1.Store_STORE_DOCUMENT + 1]atomic.Pointer[earlierWrites]
	chunkProposed        wait.Broadcast
	// progressByStore belongs to ExpireIdle.
	progressByStore map[genpinv1.Store]progress
}

// NewService returns the service of one node.
func NewService(config Config) *Service {
	return &Service{config: config, progressByStore: map[genpinv1.Store]progress{}}
}
