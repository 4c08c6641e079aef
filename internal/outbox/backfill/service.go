package backfill

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/entry"
	"github.com/bilmora/genpin/internal/outbox/cutlog"
	"github.com/bilmora/genpin/internal/outbox/ingest"
	"github.com/bilmora/genpin/internal/outbox/partition"
	"github.com/bilmora/genpin/internal/outbox/router"
	"github.com/bilmora/genpin/internal/outbox/sequencer"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/token"
)

// BeginBackfill implements AppendService.
func (s *Service) BeginBackfill(ctx context.Context, request *genpinv1.BeginBackfillRequest) (*genpinv1.BackfillState, error) {
	if err := cmp.Or(entry.CheckStore(request.Store), ingest.CheckName("name", request.Name)); err != nil {
		return nil, err
	}
	state, _, err := router.CallUnary(ctx, s.config.SequencerRoute, request, func() (*genpinv1.BackfillState, error) {
		s.waitForInternalBackfill(ctx, request.Store)
		// A live write that is cut after the backfill's beginning wins over its chunks.
		if err := s.config.Admission.WaitForEarlierWrites(ctx); err != nil {
			return nil, err
		}
		head, err := s.config.Sequencer.CommitCommand(ctx, func(draft *sequencer.Draft) error {
			// No cut is committed while a draft is edited, so the backfill cannot end between this check and BeginBackfill.
			// The first release let an open backfill have the name of an ended one, and such a backfill can be resumed.
			current := sequencer.FindBackfill(draft.Cut, request.Store)
			isResumed := current.GetName() == request.Name && current.GetEndGeneration() == 0 && !request.RequireUniqueName
			if !isResumed && s.config.Sequencer.GetEndedNames().Contains(request.Store, request.Name) {
				if ended := s.config.Sequencer.GetEndedBackfills().FindStateByName(request.Store, request.Name); ended != nil {
					return partition.NewBackfillEnded(ended.Store, ended.BeginGeneration, ended.Phase)
				}
				return apierror.New(apierror.BackfillEnded, "name is %q, but a %s backfill with this name has ended: begin one with a new name, then read the source again",
					request.Name, apierror.GetStoreName(request.Store)).With(apierror.KeyStore, apierror.GetStoreName(request.Store))
			}
			if err := s.config.Admission.CheckSets(); err != nil {
				return err
			}
			err := draft.BeginBackfill(request.Store, request.Name, request.ReplacedGroup, request.Owner)
			if err == nil {
				err = draft.SetSourceMarker(request.Store, request.SourceMarker, s.config.Cuts.GetHead().LiveGeneration)
			}
			s.config.Sequencer.UpdatePausedStores(draft)
			return err
		})
		if err == nil {
			err = s.config.Bulk.WaitForCommitted(ctx)
		}
		if err != nil {
			return nil, err
		}
		backfill := sequencer.FindBackfill(head.Cut, request.Store)
		state, err := s.GetState(backfill)
		if err != nil {
			return s.findEndedBackfill(ctx, request.Store, backfill.BeginGeneration, err)
		}
		return state, nil
	}, genpinv1.NewAppendServiceClient, genpinv1.AppendServiceClient.BeginBackfill)
	return state, err
}

// GetState combines the sequencer's record of a backfill with the bulk partition's. Only a node of set 0 calls it.
func (s *Service) GetState(backfill *outboxpb.BackfillRecord) (*genpinv1.BackfillState, error) {
	current, _ := s.config.Bulk.GetStream(partition.GetBulkStreamName(backfill.Store))
	staged := partition.SelectBackfillRecord(current, backfill.Store, backfill.BeginGeneration)
	if staged == nil {
		return nil, partition.NewBackfillEnded(backfill.Store, backfill.BeginGeneration, 0)
	}
	return s.completeState(sequencer.NewBackfillState(backfill, staged)), nil
}

// completeState sets the history id and the session token.
func (s *Service) completeState(state *genpinv1.BackfillState) *genpinv1.BackfillState {
	state.HistoryId = s.config.Cuts.GetHeadCut().GetHistoryId()
	if state.EndGeneration != 0 {
		state.SessionToken = s.config.Tokens.Encode(token.Session, token.Content{HistoryID: state.HistoryId, Generation: state.EndGeneration})
	}
	return state
}

// findEndedBackfill returns the final state of a backfill if refusal is BACKFILL_ENDED and the sequencer retains that
// state. Otherwise it returns refusal.
func (s *Service) findEndedBackfill(ctx context.Context, store genpinv1.Store, beginGeneration uint64, refusal error) (*genpinv1.BackfillState, error) {
	if apierror.GetReason(refusal) != apierror.BackfillEnded {
		return nil, refusal
	}
	if _, err := s.config.Cuts.SyncHead(ctx); err != nil {
		return nil, err
	}
	if state := s.config.Sequencer.GetEndedBackfills().FindState(store, beginGeneration); state != nil {
		return s.completeState(proto.CloneOf(state)), nil
	}
	return nil, refusal
}

// findBackfill returns the latest backfill of store if it began at beginGeneration, and in historyID unless that is 0.
func (s *Service) findBackfill(ctx context.Context, store genpinv1.Store, beginGeneration, historyID uint64) (*outboxpb.BackfillRecord, error) {
	head := s.config.Cuts.GetHead()
	if head.GetGeneration() < beginGeneration {
		var err error
		if head, err = s.config.Cuts.SyncHead(ctx); err != nil {
			return nil, err
		}
	}
	backfill := sequencer.FindBackfill(head.Cut, store)
	switch {
	case historyID != 0 && historyID != head.GetHistoryId():
		return nil, apierror.New(apierror.HistoryMismatch, "history_id is %d, but the cluster has history %d: it was created anew or restored after the backfill began",
			historyID, head.GetHistoryId())
	case beginGeneration == 0 || backfill.GetBeginGeneration() < beginGeneration:
		return nil, apierror.NewInvalidField("begin_generation", beginGeneration, "no backfill of the %s store began at this generation", apierror.GetStoreName(store))
	case backfill.BeginGeneration > beginGeneration:
		return nil, partition.NewBackfillEnded(store, beginGeneration, 0)
	}
	return backfill, nil
}

// EndBackfill implements AppendService.
func (s *Service) EndBackfill(ctx context.Context, request *genpinv1.EndBackfillRequest) (*genpinv1.BackfillState, error) {
	if err := entry.CheckStore(request.Store); err != nil {
		return nil, err
	}
	phase := genpinv1.BackfillPhase_BACKFILL_PHASE_FINISHED
	if request.Cancel {
		phase = genpinv1.BackfillPhase_BACKFILL_PHASE_CANCELLED
	}
	state, _, err := router.CallUnary(ctx, s.config.BulkRoute, request, func() (*genpinv1.BackfillState, error) {
		state, err := s.endLatestBackfill(ctx, request, phase)
		if err != nil {
			state, err = s.findEndedBackfill(ctx, request.Store, request.BeginGeneration, err)
		}
		if err == nil && !request.Cancel && state.Phase != phase {
			return nil, partition.NewBackfillEnded(request.Store, request.BeginGeneration, state.Phase)
		}
		return state, err
	}, genpinv1.NewAppendServiceClient, genpinv1.AppendServiceClient.EndBackfill)
	return state, err
}

// endLatestBackfill returns the final state of a backfill, which it ends with phase unless it has ended before. It
// returns BACKFILL_ENDED if a later backfill of its store has begun.
func (s *Service) endLatestBackfill(ctx context.Context, request *genpinv1.EndBackfillRequest, phase genpinv1.BackfillPhase) (*genpinv1.BackfillState, error) {
	store, beginGeneration := request.Store, request.BeginGeneration
	latest, err := s.findBackfill(ctx, store, beginGeneration, request.HistoryId)
	if err == nil && sequencer.IsOpen(latest) {
		err = sequencer.CheckCallerOwns(latest)
	}
	if err != nil {
		return nil, err
	}
	if err := s.stageBackfillEnd(ctx, store, beginGeneration, phase, request.MinNextSequence); err != nil {
		return nil, err
	}
	if _, err := s.config.Cuts.WaitForHead(ctx, func(head *cutlog.Head) bool {
		backfill := sequencer.FindBackfill(head.Cut, store)
		return backfill.EndGeneration != 0 || backfill.BeginGeneration != beginGeneration
	}); err != nil {
		return nil, s.config.BulkRoute.ConvertErrorAfterCommit(ctx, err)
	}
	backfill, err := s.findBackfill(ctx, store, beginGeneration, request.HistoryId)
	if err != nil {
		return nil, err
	}
	return s.GetState(backfill)
}

// stageBackfillEnd commits the end record of a backfill that the sequencer has begun, unless it has one.
// A backfill finishes only if its next sequence number is at least minNextSequence.
func (s *Service) stageBackfillEnd(
	ctx context.Context, store genpinv1.Store, beginGeneration uint64, phase genpinv1.BackfillPhase, minNextSequence uint64,
) error {
	term, err := s.config.Bulk.LockTerm(ctx)
	if err != nil {
		return err
	}
	var refusal error
	switch record := term.PlanBackfillEnd(store, beginGeneration, phase); {
	case record == nil:
	case phase == genpinv1.BackfillPhase_BACKFILL_PHASE_FINISHED && record.NextSequence < minNextSequence:
		refusal = apierror.New(apierror.SequenceGap, "min_next_sequence is %d, but the backfill continues at %d", minNextSequence, record.NextSequence)
	default:
		err = term.Propose(record, &entry.Builder{})
	}
	if confirm := term.UnlockWithDecision(refusal); err == nil {
		err = confirm(ctx)
	}
	return err
}
