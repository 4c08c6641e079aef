package outbox

import (
	"bytes"
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/entry"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/outbox/cutlog"
	"github.com/bilmora/genpin/internal/outbox/ingest"
	"github.com/bilmora/genpin/internal/outbox/partition"
	"github.com/bilmora/genpin/internal/outbox/router"
	"github.com/bilmora/genpin/internal/outbox/sequencer"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/token"
	"github.com/bilmora/genpin/internal/wait"
)

// chunkOrderTimeout is how long a chunk waits for its predecessors, which may be in concurrent calls.
const chunkOrderTimeout = 2 * time.Second

// backfillService implements the methods of AppendService that concern backfills.
type backfillService struct {
	*environment
	groups            *groups
	admission         *admission
	streams           *streamService
	checkpointByStore [genpinv1.Store_STORE_DOCUMENT + 1]atomic.Pointer[liveCheckpoint]
	chunkProposed     wait.Broadcast
}

// BeginBackfill implements AppendService.
func (s *backfillService) BeginBackfill(ctx context.Context, request *genpinv1.BeginBackfillRequest) (*genpinv1.BackfillState, error) {
	if err := cmp.Or(entry.CheckStore(request.Store), ingest.CheckName("name", request.Name)); err != nil {
		return nil, err
	}
	state, _, err := router.CallUnary(ctx, s.groups.sequencerRoute, request, func() (*genpinv1.BackfillState, error) {
		head, err := s.groups.sequencer.commitCommand(ctx, func(draft *sequencer.Draft) error {
			// No cut is committed while a draft is edited, so the backfill cannot end between this check and BeginBackfill.
			// The first release let an open backfill have the name of an ended one, and such a backfill can be resumed.
			current := sequencer.FindBackfill(draft.Cut, request.Store)
			isResumed := current.GetName() == request.Name && current.GetEndGeneration() == 0 && !request.RequireUniqueName
			if !isResumed && s.groups.sequencer.endedNames.Load().Contains(request.Store, request.Name) {
				if ended := s.groups.sequencer.endedBackfills.Load().FindStateByName(request.Store, request.Name); ended != nil {
					return partition.NewBackfillEnded(ended.Store, ended.BeginGeneration, ended.Phase)
				}
				return apierror.New(apierror.BackfillEnded, "name is %q, but a %s backfill with this name has ended: begin one with a new name, then read the source again",
					request.Name, apierror.GetStoreName(request.Store)).With(apierror.KeyStore, apierror.GetStoreName(request.Store))
			}
			if err := s.admission.sets.checkSets(); err != nil {
				return err
			}
			err := draft.BeginBackfill(request.Store, request.Name)
			s.groups.sequencer.updatePausedStores(draft)
			return err
		})
		if err == nil {
			err = s.groups.bulk.waitForCommitted(ctx)
		}
		if err != nil {
			return nil, err
		}
		backfill := sequencer.FindBackfill(head.Cut, request.Store)
		state, err := s.getBackfillState(backfill)
		if err != nil {
			return s.findEndedBackfill(ctx, request.Store, backfill.BeginGeneration, err)
		}
		return state, nil
	}, genpinv1.NewAppendServiceClient, genpinv1.AppendServiceClient.BeginBackfill)
	return state, err
}

// getBackfillState combines the sequencer's record of a backfill with the bulk partition's.
func (s *backfillService) getBackfillState(backfill *outboxpb.BackfillRecord) (*genpinv1.BackfillState, error) {
	current, _ := s.groups.bulk.getStream(partition.GetBulkStreamName(backfill.Store))
	staged := partition.SelectBackfillRecord(current, backfill.Store, backfill.BeginGeneration)
	if staged == nil {
		return nil, partition.NewBackfillEnded(backfill.Store, backfill.BeginGeneration, 0)
	}
	return s.completeState(sequencer.NewBackfillState(backfill, staged)), nil
}

// completeState sets the history id and the session token.
func (s *backfillService) completeState(state *genpinv1.BackfillState) *genpinv1.BackfillState {
	state.HistoryId = s.groups.cuts.GetHeadCut().GetHistoryId()
	if state.EndGeneration != 0 {
		state.SessionToken = s.tokens.Encode(token.Session, token.Content{HistoryID: state.HistoryId, Generation: state.EndGeneration})
	}
	return state
}

// findEndedBackfill returns the final state of a backfill if refusal is BACKFILL_ENDED and the sequencer retains that
// state. Otherwise it returns refusal.
func (s *backfillService) findEndedBackfill(ctx context.Context, store genpinv1.Store, beginGeneration uint64, refusal error) (*genpinv1.BackfillState, error) {
	if apierror.GetReason(refusal) != apierror.BackfillEnded {
		return nil, refusal
	}
	if _, err := s.groups.cuts.SyncHead(ctx); err != nil {
		return nil, err
	}
	if state := s.groups.sequencer.endedBackfills.Load().FindState(store, beginGeneration); state != nil {
		return s.completeState(proto.CloneOf(state)), nil
	}
	return nil, refusal
}

// findBackfill returns the latest backfill of store if it began at beginGeneration, and in historyID unless that is 0.
func (s *backfillService) findBackfill(ctx context.Context, store genpinv1.Store, beginGeneration, historyID uint64) (*outboxpb.BackfillRecord, error) {
	head := s.groups.cuts.GetHead()
	if head.GetGeneration() < beginGeneration {
		var err error
		if head, err = s.groups.cuts.SyncHead(ctx); err != nil {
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

// StageBackfillChunk implements AppendService.
func (s *backfillService) StageBackfillChunk(ctx context.Context, chunk *genpinv1.BackfillChunk) (*genpinv1.BackfillState, error) {
	release, err := s.admission.admitChunk(chunk)
	if err != nil {
		return nil, err
	}
	defer release()
	state, _, err := router.CallUnary(ctx, s.groups.getBulkRoute(), chunk, func() (*genpinv1.BackfillState, error) {
		state, err := s.stageChunk(ctx, chunk)
		if err == nil {
			return s.waitForAdmission(ctx, state)
		}
		if state, err = s.findEndedBackfill(ctx, chunk.Store, chunk.BeginGeneration, err); err == nil && chunk.Sequence >= state.NextSequence {
			return nil, partition.NewBackfillEnded(chunk.Store, chunk.BeginGeneration, state.Phase)
		}
		return state, err
	}, genpinv1.NewAppendServiceClient, genpinv1.AppendServiceClient.StageBackfillChunk)
	return state, err
}

func (s *backfillService) stageChunk(ctx context.Context, chunk *genpinv1.BackfillChunk) (*genpinv1.BackfillState, error) {
	if err := s.admission.checkWritablePartition(s.groups.bulk); err != nil {
		return nil, err
	}
	backfill, err := s.findBackfill(ctx, chunk.Store, chunk.BeginGeneration, chunk.HistoryId)
	if err != nil {
		return nil, err
	}
	encoder := ingest.AcquireEncoder(s.layout)
	defer encoder.Release()
	err = s.admission.checkSchema(ctx, func(index *schema.Index) *apierror.Error { return encoder.EncodeChunk(index, chunk) })
	if err == nil && chunk.LiveStream != "" {
		err = s.checkLiveStream(ctx, chunk)
	}
	if err != nil {
		return nil, err
	}
	term, err := s.lockTermForChunk(ctx, chunk)
	if err != nil {
		return nil, err
	}
	record, refusal := term.PlanChunk(chunk)
	if record != nil {
		if err = s.groups.bulk.proposeLocked(term, term.NewHeader(record, encoder.GetSize()), &encoder.Builder); err == nil {
			s.metrics.recordProposal(true, encoder)
		}
	}
	// The response uses only the records of the decision, because a later backfill may replace them before it is sent.
	staged := term.GetBackfillRecord(chunk.Store, chunk.BeginGeneration)
	decision := s.groups.bulk.unlockTerm(term, "", refusal)
	s.chunkProposed.Notify()
	if err == nil {
		err = decision.confirm(ctx)
	}
	if err != nil {
		return nil, err
	}
	s.node.Faults.Reach("outbox.before_chunk_acknowledgement")
	return s.completeState(sequencer.NewBackfillState(backfill, staged)), nil
}

// checkLiveStream returns STREAM_BEHIND unless a committed cut covers the chunk's source checkpoint.
// The chunk is proposed afterwards, so it gets a later generation than those live transactions.
func (s *backfillService) checkLiveStream(ctx context.Context, chunk *genpinv1.BackfillChunk) error {
	isReached := func(state *genpinv1.StreamState) bool {
		return state.GetStream() == chunk.LiveStream && bytes.Compare(state.SourceCheckpoint, chunk.SourceCheckpoint) >= 0
	}
	if cached := s.checkpointByStore[chunk.Store].Load(); cached != nil && cached.beginGeneration == chunk.BeginGeneration && isReached(cached.state) {
		return nil
	}
	state, err := s.streams.GetStream(router.ResetHopCount(ctx), &genpinv1.GetStreamRequest{Stream: chunk.LiveStream})
	if err != nil {
		return err
	}
	s.checkpointByStore[chunk.Store].Store(&liveCheckpoint{chunk.BeginGeneration, state})
	if !isReached(state) {
		return apierror.New(apierror.StreamBehind, "source_checkpoint is %x, but stream %q is acknowledged only up to %x",
			chunk.SourceCheckpoint, chunk.LiveStream, state.SourceCheckpoint)
	}
	return nil
}

// liveCheckpoint is the newest state of a live stream that was read for one backfill.
type liveCheckpoint struct {
	beginGeneration uint64
	state           *genpinv1.StreamState
}

// lockTermForChunk is lockTerm, but first waits until its backfill can stage, and for the chunks that were sent before this one.
func (s *backfillService) lockTermForChunk(ctx context.Context, chunk *genpinv1.BackfillChunk) (*leaderTerm, error) {
	for orderDeadline := time.Now().Add(chunkOrderTimeout); ; {
		proposed := s.chunkProposed.Subscribe()
		_, leadershipChanged := s.groups.bulk.group.WatchLeadership()
		term, err := s.groups.bulk.lockTerm(ctx)
		if err != nil {
			return nil, err
		}
		current := term.GetBackfillRecord(chunk.Store, chunk.BeginGeneration)
		if current.GetPhase() != genpinv1.BackfillPhase_BACKFILL_PHASE_OPEN ||
			chunk.Sequence < current.NextSequence || chunk.Sequence > current.NextSequence+limits.MaxPipelinedChunks {
			return term, nil
		}
		if byteCount := term.GetByteCount(); !s.canStage(s.groups.cuts.GetHead(), current, byteCount) {
			s.groups.bulk.leaderMutex.Unlock()
			if _, err := s.groups.cuts.WaitForHead(ctx, func(head *cutlog.Head) bool {
				return s.canStage(head, current, byteCount) || s.groups.bulk.group.GetTermState().Term != term.number
			}); err != nil {
				return nil, err
			}
			// The predecessors had to wait too.
			orderDeadline = time.Now().Add(chunkOrderTimeout)
			continue
		}
		if chunk.Sequence == current.NextSequence || time.Now().After(orderDeadline) {
			return term, nil
		}
		s.groups.bulk.leaderMutex.Unlock()
		select {
		case <-proposed:
		case <-leadershipChanged:
		case <-time.After(time.Until(orderDeadline)):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// EndBackfill implements AppendService.
func (s *backfillService) EndBackfill(ctx context.Context, request *genpinv1.EndBackfillRequest) (*genpinv1.BackfillState, error) {
	if err := entry.CheckStore(request.Store); err != nil {
		return nil, err
	}
	phase := genpinv1.BackfillPhase_BACKFILL_PHASE_FINISHED
	if request.Cancel {
		phase = genpinv1.BackfillPhase_BACKFILL_PHASE_CANCELLED
	}
	state, _, err := router.CallUnary(ctx, s.groups.getBulkRoute(), request, func() (*genpinv1.BackfillState, error) {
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
func (s *backfillService) endLatestBackfill(ctx context.Context, request *genpinv1.EndBackfillRequest, phase genpinv1.BackfillPhase) (*genpinv1.BackfillState, error) {
	store, beginGeneration := request.Store, request.BeginGeneration
	if _, err := s.findBackfill(ctx, store, beginGeneration, request.HistoryId); err != nil {
		return nil, err
	}
	if err := s.stageBackfillEnd(ctx, store, beginGeneration, phase); err != nil {
		return nil, err
	}
	if _, err := s.groups.cuts.WaitForHead(ctx, func(head *cutlog.Head) bool {
		backfill := sequencer.FindBackfill(head.Cut, store)
		return backfill.EndGeneration != 0 || backfill.BeginGeneration != beginGeneration
	}); err != nil {
		return nil, s.groups.bulk.route.ConvertErrorAfterCommit(ctx, err)
	}
	backfill, err := s.findBackfill(ctx, store, beginGeneration, request.HistoryId)
	if err != nil {
		return nil, err
	}
	return s.getBackfillState(backfill)
}

// stageBackfillEnd commits the end record of a backfill that the sequencer has begun, unless it has one.
func (s *backfillService) stageBackfillEnd(ctx context.Context, store genpinv1.Store, beginGeneration uint64, phase genpinv1.BackfillPhase) error {
	term, err := s.groups.bulk.lockTerm(ctx)
	if err != nil {
		return err
	}
	if record := term.PlanBackfillEnd(store, beginGeneration, phase); record != nil {
		var builder entry.Builder
		err = s.groups.bulk.proposeLocked(term, term.NewHeader(record, builder.GetSize()), &builder)
	}
	if decision := s.groups.bulk.unlockTerm(term, "", nil); err == nil {
		err = decision.confirm(ctx)
	}
	return err
}
