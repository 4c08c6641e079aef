package backfill

import (
	"context"
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/outbox/cutlog"
	"github.com/bilmora/genpin/internal/outbox/partition"
	"github.com/bilmora/genpin/internal/outbox/sequencer"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// MaxStagedBytes of chunks that no cut has admitted are enough to fill the next one.
const MaxStagedBytes = sequencer.MaxCutBytes

// canStage reports whether the backfill with the record staged may stage another chunk at head. bulkByteCount is the
// end of the bulk partition. All stores share that partition in order, so a chunk that must wait for long waits outside it.
// See journal/backfill-pacing.md.
func (s *Service) canStage(head *cutlog.Head, staged *outboxpb.StreamRecord, bulkByteCount uint64) bool {
	store := partition.GetBulkStreamStore(staged.Name)
	return !slices.Contains(head.PausedStores, store) &&
		(sequencer.HasAdmitted(head.Cut, store, staged.Epoch, staged.StagedEventCount) || bulkByteCount <= head.ByteCounts[s.config.BulkIndex]+MaxStagedBytes)
}

// waitForAdmission returns state once a committed cut holds its staged events. Staleness is measured against the
// head, so it would not cover a chunk that was acknowledged earlier.
func (s *Service) waitForAdmission(ctx context.Context, state *genpinv1.BackfillState) (*genpinv1.BackfillState, error) {
	if _, err := s.config.Cuts.WaitForHead(ctx, func(head *cutlog.Head) bool {
		return sequencer.HasAdmitted(head.Cut, state.Store, state.BeginGeneration, state.StagedEventCount)
	}); err != nil {
		return nil, s.config.BulkRoute.ConvertErrorAfterCommit(ctx, err)
	}
	state.AdmittedEventCount = state.StagedEventCount
	return state, nil
}
