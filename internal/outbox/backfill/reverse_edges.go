package backfill

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/entry"
	"github.com/bilmora/genpin/internal/outbox/cutlog"
	"github.com/bilmora/genpin/internal/outbox/sequencer"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/storekit"
)

// The feed derives the reverse of every mutation of an edge from the generation after its type was declared reversible.
// The older edges get theirs from a backfill of the graph store, which begins after the declaration, and copies each
// shard as of its begin generation or a later one. A store skips the copy of an edge that has changed since that
// generation, and so the copy of any other is current. The cut that finishes the backfill marks the types as complete.
//
// Every chunk is valid in any order and any number of times, so a former leader that still stages chunks does no harm.

const (
	graphStore = genpinv1.Store_STORE_GRAPH

	reversePollInterval = 250 * time.Millisecond
	// A chunk of reverse edges ends at the first of these. maxRowsPerReverseChunk counts rows of any kind, and keeps
	// the backfill of a rare type from expiring.
	maxEdgesPerReverseChunk = 2000
	maxBytesPerReverseChunk = 1 << 20
	maxRowsPerReverseChunk  = 1 << 20
	// reverseWaitTimeout is how long BeginBackfill waits for a backfill of reverse edges.
	reverseWaitTimeout = 3 * time.Second
)

// ScanShard calls visit with the newest version of each existing row of a shard of the graph store, as of minGeneration
// or of a descendant.
type ScanShard func(ctx context.Context, shard uint32, minGeneration uint64, visit func(storekit.Version) error) error

// RunReverseBackfills backfills the reverse edges of incomplete types until ctx ends. The sequencer's leader begins a
// backfill, and the bulk partition's leader stages it. Only a node of set 0 calls it.
func (s *Service) RunReverseBackfills(ctx context.Context, logger *slog.Logger, scan ScanShard) error {
	return wait.Repeat(ctx, logger, reversePollInterval, "cannot backfill reverse edges", func() (err error) {
		head := s.config.Cuts.GetHead()
		if sequencer.NeedsReverseBackfill(head.Cut, head.SchemaIndex.Schema) && s.config.SequencerRoute.IsLocalLeader() {
			head, err = s.config.Sequencer.CommitCommand(ctx, func(draft *sequencer.Draft) error {
				draft.BeginReverseBackfill()
				s.config.Sequencer.UpdatePausedStores(draft)
				return nil
			})
			if err != nil {
				return err
			}
		}
		backfill := sequencer.FindReverseBackfill(head.Cut)
		if backfill == nil || !s.config.BulkRoute.IsLocalLeader() {
			return nil
		}
		return s.resumeReverseBackfill(ctx, backfill, head.SchemaIndex.Schema, scan)
	})
}

// resumeReverseBackfill stages the shards that the backfill lacks, and then its end. Its resume position is the number
// of complete shards.
func (s *Service) resumeReverseBackfill(
	ctx context.Context, backfill *outboxpb.BackfillRecord, current *genpinv1.Schema, scan ScanShard,
) error {
	if _, err := s.config.Cuts.SyncHead(ctx); err != nil {
		return err
	}
	state, err := s.GetState(backfill)
	if err != nil || state.Phase != genpinv1.BackfillPhase_BACKFILL_PHASE_OPEN {
		return err
	}
	stager := reverseStager{
		service: s, beginGeneration: backfill.BeginGeneration,
		reverser: schema.NewReverser(current, backfill.BeginGeneration, true),
	}
	stager.completeShardCount, _ = binary.Uvarint(state.ResumePosition)
	for stager.completeShardCount < uint64(s.config.Layout.GetShardCount(graphStore)) {
		shard := uint32(stager.completeShardCount)
		err := scan(ctx, shard, backfill.BeginGeneration, func(row storekit.Version) error { return stager.addRow(ctx, row) })
		if err == nil {
			stager.completeShardCount++
			err = stager.stageChunk(ctx)
		}
		if err != nil {
			return fmt.Errorf("graph shard %d: %w", shard, err)
		}
	}
	return s.stageBackfillEnd(ctx, graphStore, backfill.BeginGeneration, genpinv1.BackfillPhase_BACKFILL_PHASE_FINISHED)
}

// reverseStager collects reverse edges into chunks. It must not be used after an error.
type reverseStager struct {
	service            *Service
	beginGeneration    uint64
	reverser           *schema.Reverser
	completeShardCount uint64

	body entry.Builder
	// edgeCount and rowCount are those since the previous chunk.
	edgeCount uint64
	rowCount  int
}

func (r *reverseStager) addRow(ctx context.Context, row storekit.Version) error {
	r.rowCount++
	if reverse := r.reverser.ReverseMutation(row.Key, row.Subkey, row.Value, false, row.Generation); reverse != nil {
		r.edgeCount++
		if err := r.body.AddMutation(r.service.config.Layout.GetKeyIndex(graphStore, reverse.Key), reverse); err != nil {
			return err
		}
	}
	isFull := r.edgeCount == maxEdgesPerReverseChunk || r.body.GetSize() >= maxBytesPerReverseChunk
	if isFull || r.rowCount == maxRowsPerReverseChunk {
		return r.stageChunk(ctx)
	}
	return nil
}

// stageChunk returns once the collected edges are committed in the bulk partition, under its next sequence number.
func (r *reverseStager) stageChunk(ctx context.Context) error {
	s := r.service
	if err := s.config.Admission.CheckWritable(); err != nil {
		return err
	}
	r.body.EncodeBody()
	term, err := s.lockTermForChunk(ctx, &genpinv1.BackfillChunk{Store: graphStore, BeginGeneration: r.beginGeneration})
	if err != nil {
		return err
	}
	position := binary.AppendUvarint(nil, r.completeShardCount)
	record, refusal := term.PlanNextChunk(graphStore, r.beginGeneration, r.edgeCount, position)
	if record != nil {
		err = term.Propose(record, &r.body)
	}
	confirm := term.UnlockWithDecision(refusal)
	if err != nil {
		return err
	}
	r.body.Reset()
	r.edgeCount = 0
	r.rowCount = 0
	s.config.Faults.Reach("outbox.before_chunk_acknowledgement")
	return confirm(ctx)
}

// waitForReverseBackfill waits briefly while store has an open backfill of reverse edges. That of a small graph then
// does not refuse the backfill that follows a change of the schema.
func (s *Service) waitForReverseBackfill(ctx context.Context, store genpinv1.Store) {
	if store != graphStore {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, reverseWaitTimeout)
	defer cancel()
	// After a timeout, BeginBackfill reports the conflict.
	_, _ = s.config.Cuts.WaitForHead(ctx, func(head *cutlog.Head) bool { return sequencer.FindReverseBackfill(head.Cut) == nil })
}
