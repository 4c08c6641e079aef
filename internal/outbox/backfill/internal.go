package backfill

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/entry"
	"github.com/bilmora/genpin/internal/outbox/cutlog"
	"github.com/bilmora/genpin/internal/outbox/sequencer"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/storekit"
)

// An internal backfill scans every shard of its store, and derives at most one mutation from each row.
//
// The feed derives the reverse of every mutation of an edge from the generation after its type was declared reversible.
// The older edges get theirs from a backfill of the graph store, which begins after the declaration, and copies each
// shard as of its begin generation or a later one. A store skips the copy of an edge that has changed since that
// generation, and so the copy of any other is current. The cut that finishes the backfill marks the types as complete.
//
// A sweep of the feature store deletes the rows of inactive slots (see package schema). No event writes those meanwhile.
//
// Every chunk is valid in any order and any number of times, so a former leader that still stages chunks does no harm.

const (
	internalPollInterval = 250 * time.Millisecond
	// An internal chunk ends at the first of these. maxRowsPerInternalChunk counts rows of any kind, and keeps
	// the backfill of a rare type from expiring.
	maxMutationsPerInternalChunk = 2000
	maxBytesPerInternalChunk     = 1 << 20
	maxRowsPerInternalChunk      = 1 << 20
	// internalWaitTimeout is how long BeginBackfill waits for an internal backfill.
	internalWaitTimeout = 3 * time.Second
)

// ScanShard calls visit with the newest version of each existing row of a shard, as of minGeneration or of a descendant.
type ScanShard func(
	ctx context.Context, store genpinv1.Store, shard uint32, minGeneration uint64, visit func(storekit.Version) error,
) error

// deriveMutation returns the mutation for a row, or nil. The result is valid until the next call.
type deriveMutation func(storekit.Version) *genpinv1.Mutation

// RunInternalBackfills runs those of the feature or the graph store until ctx ends. The sequencer's leader begins a
// backfill, and the bulk partition's leader stages it. Only a node of set 0 calls it.
func (s *Service) RunInternalBackfills(ctx context.Context, logger *slog.Logger, store genpinv1.Store, scan ScanShard) error {
	failureText := fmt.Sprintf("cannot run the internal backfill of the %s store", apierror.GetStoreName(store))
	var progress shardProgress
	return wait.Repeat(ctx, logger, internalPollInterval, failureText, func() (err error) {
		head := s.config.Cuts.GetHead()
		if sequencer.NeedsInternalBackfill(head.Cut, head.SchemaIndex.Schema, store) && s.config.SequencerRoute.IsLocalLeader() {
			head, err = s.config.Sequencer.CommitCommand(ctx, func(draft *sequencer.Draft) error {
				draft.BeginInternalBackfill(store)
				s.config.Sequencer.UpdatePausedStores(draft)
				return nil
			})
			if err != nil {
				return err
			}
		}
		backfill := sequencer.FindInternalBackfill(head.Cut, store)
		if backfill == nil || !s.config.BulkRoute.IsLocalLeader() {
			progress = shardProgress{}
			return nil
		}
		return s.resumeInternalBackfill(ctx, backfill, newDerivation(backfill, head.SchemaIndex), scan, &progress)
	})
}

// newDerivation returns the function of an open internal backfill. current is the schema of one of its generations.
func newDerivation(backfill *outboxpb.BackfillRecord, current *schema.Index) deriveMutation {
	if backfill.Store == genpinv1.Store_STORE_GRAPH {
		reverser := schema.NewReverser(current.Schema, backfill.BeginGeneration, true)
		return func(row storekit.Version) *genpinv1.Mutation {
			return reverser.ReverseMutation(row.Key, row.Subkey, row.Value, false, row.Generation)
		}
	}
	deletion := &genpinv1.Mutation{Delete: true}
	return func(row storekit.Version) *genpinv1.Mutation {
		if group, isActive := current.FindSlot(row.Subkey); group == nil || isActive {
			return nil
		}
		deletion.Key = row.Key
		deletion.Subkey = row.Subkey
		return deletion
	}
}

// shardProgress is what this process has staged of one shard. It holds only while the backfill is at position.
type shardProgress struct {
	position stagingPosition
	rows     stagedRows
}

type stagingPosition struct{ beginGeneration, completeShardCount, stagedEventCount uint64 }

// resumeInternalBackfill stages the shards that the backfill lacks, and then its end. Its resume position is the number
// of complete shards.
func (s *Service) resumeInternalBackfill(
	ctx context.Context, backfill *outboxpb.BackfillRecord, derive deriveMutation, scan ScanShard, progress *shardProgress,
) error {
	if _, err := s.config.Cuts.SyncHead(ctx); err != nil {
		return err
	}
	state, err := s.GetState(backfill)
	if err != nil || state.Phase != genpinv1.BackfillPhase_BACKFILL_PHASE_OPEN {
		return err
	}
	store := backfill.Store
	stager := internalStager{service: s, store: store, derive: derive, progress: progress}
	stager.stagingPosition = stagingPosition{beginGeneration: backfill.BeginGeneration, stagedEventCount: state.StagedEventCount}
	stager.completeShardCount, _ = binary.Uvarint(state.ResumePosition)
	for stager.completeShardCount < uint64(s.config.Layout.GetShardCount(store)) {
		if progress.position != stager.stagingPosition {
			*progress = shardProgress{position: stager.stagingPosition, rows: stagedRows{hasher: newRowHasher()}}
		}
		progress.rows.beginScan()
		shard := uint32(stager.completeShardCount)
		err := scan(ctx, store, shard, backfill.BeginGeneration, func(row storekit.Version) error { return stager.addRow(ctx, row) })
		if err == nil {
			stager.completeShardCount++
			err = stager.stageChunk(ctx)
		}
		if err != nil {
			return fmt.Errorf("shard %d: %w", shard, err)
		}
	}
	return s.stageBackfillEnd(ctx, store, backfill.BeginGeneration, genpinv1.BackfillPhase_BACKFILL_PHASE_FINISHED, 0)
}

// internalStager collects derived mutations into chunks. It must not be used after an error.
type internalStager struct {
	stagingPosition
	service  *Service
	store    genpinv1.Store
	derive   deriveMutation
	progress *shardProgress

	body entry.Builder
	// mutationCount and rowCount are those since the previous chunk.
	mutationCount uint64
	rowCount      int
}

func (r *internalStager) addRow(ctx context.Context, row storekit.Version) error {
	r.rowCount++
	if mutation := r.derive(row); mutation != nil && r.progress.rows.addRow(row.Key, row.Subkey) {
		r.mutationCount++
		if err := r.body.AddMutation(r.service.config.Layout.GetKeyIndex(r.store, mutation.Key), mutation); err != nil {
			return err
		}
	}
	isFull := r.mutationCount == maxMutationsPerInternalChunk || r.body.GetSize() >= maxBytesPerInternalChunk
	if isFull || r.rowCount == maxRowsPerInternalChunk {
		return r.stageChunk(ctx)
	}
	return nil
}

// stageChunk returns once the collected mutations are committed in the bulk partition, under its next sequence number.
func (r *internalStager) stageChunk(ctx context.Context) error {
	s := r.service
	if err := s.config.Admission.CheckWritable(); err != nil {
		return err
	}
	r.body.EncodeBody()
	term, err := s.lockTermForChunk(ctx, &genpinv1.BackfillChunk{Store: r.store, BeginGeneration: r.beginGeneration})
	if err != nil {
		return err
	}
	position := binary.AppendUvarint(nil, r.completeShardCount)
	record, refusal := term.PlanNextChunk(r.store, r.beginGeneration, r.mutationCount, position)
	if record != nil {
		err = term.Propose(record, &r.body)
	}
	confirm := term.UnlockWithDecision(refusal)
	if err != nil {
		return err
	}
	s.config.Faults.Reach("outbox.before_chunk_acknowledgement")
	if err := confirm(ctx); err != nil {
		return err
	}
	r.stagedEventCount += r.mutationCount
	r.progress.position.stagedEventCount = r.stagedEventCount
	r.progress.rows.commitRows()
	r.body.Reset()
	r.mutationCount = 0
	r.rowCount = 0
	return nil
}

// waitForInternalBackfill waits briefly while store has an open internal backfill. That of a small store then does not
// refuse the caller's.
func (s *Service) waitForInternalBackfill(ctx context.Context, store genpinv1.Store) {
	ctx, cancel := context.WithTimeout(ctx, internalWaitTimeout)
	defer cancel()
	// After a timeout, BeginBackfill reports the conflict.
	_, _ = s.config.Cuts.WaitForHead(ctx, func(head *cutlog.Head) bool { return sequencer.FindInternalBackfill(head.Cut, store) == nil })
}
