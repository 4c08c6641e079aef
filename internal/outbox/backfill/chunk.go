package backfill

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/outbox/cutlog"
	"github.com/bilmora/genpin/internal/outbox/ingest"
	"github.com/bilmora/genpin/internal/outbox/partition"
	"github.com/bilmora/genpin/internal/outbox/router"
	"github.com/bilmora/genpin/internal/outbox/sequencer"
	"github.com/bilmora/genpin/internal/schema"
)

// ChunkOrderTimeout is how long a chunk waits for its predecessors, which may be in concurrent calls.
const ChunkOrderTimeout = 2 * time.Second

// errDuplicateChunk makes a duplicate a refusal until it is confirmed. It proposes nothing, so only that confirmation
// shows that its state is not that of a deposed leader.
var errDuplicateChunk = errors.New("the chunk is already staged")

// StageBackfillChunk implements AppendService.
func (s *Service) StageBackfillChunk(ctx context.Context, chunk *genpinv1.BackfillChunk) (*genpinv1.BackfillState, error) {
	release, err := s.config.Admission.AdmitChunk(chunk)
	if err != nil {
		return nil, err
	}
	defer release()
	checkEvents := func(rules ingest.Rules) *apierror.Error { return rules.CheckForwardedEvents(chunk.Events) }
	if err := s.config.Admission.CheckSchema(ctx, checkEvents); err != nil {
		return nil, err
	}
	state, _, err := router.CallUnary(ctx, s.config.BulkRoute, chunk, func() (*genpinv1.BackfillState, error) {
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

func (s *Service) stageChunk(ctx context.Context, chunk *genpinv1.BackfillChunk) (*genpinv1.BackfillState, error) {
	if err := s.config.Admission.CheckWritable(); err != nil {
		return nil, err
	}
	backfill, err := s.findBackfill(ctx, chunk.Store, chunk.BeginGeneration, chunk.HistoryId)
	if err == nil && sequencer.IsOpen(backfill) {
		err = sequencer.CheckCallerOwns(backfill)
	}
	if err != nil {
		return nil, err
	}
	encoder := ingest.AcquireEncoder(s.config.Layout, s.config.Budget)
	defer encoder.Release()
	// A staged chunk can fail these checks later, after a drop or the deletion of its live stream.
	isSkipped, checkErr := s.loadSkipFunction(ctx, backfill)
	if checkErr == nil {
		checkErr = s.config.Admission.CheckSchema(ctx, func(rules ingest.Rules) *apierror.Error { return encoder.EncodeChunk(rules, chunk, isSkipped) })
	}
	if checkErr == nil && backfill.ReplacedGroup != "" {
		checkErr = checkReplacedGroup(chunk, backfill.ReplacedGroup)
	}
	if checkErr == nil && chunk.LiveStream != "" {
		checkErr = s.checkLiveStream(ctx, chunk)
	}
	var term Term
	if checkErr == nil {
		term, err = s.lockTermForChunk(ctx, chunk)
	} else {
		term, err = s.config.Bulk.LockTerm(ctx)
	}
	if err != nil {
		return nil, err
	}
	record, refusal := term.PlanChunk(chunk)
	switch {
	case record == nil && refusal == nil:
		refusal = errDuplicateChunk
	case checkErr != nil:
		refusal = checkErr
	case record != nil:
		if err = term.Propose(record, &encoder.Builder); err == nil {
			s.config.RecordProposal(encoder)
		}
	}
	// The response uses only the records of the decision, because a later backfill may replace them before it is sent.
	staged := term.GetBackfillRecord(chunk.Store, chunk.BeginGeneration)
	confirm := term.UnlockWithDecision(refusal)
	s.chunkProposed.Notify()
	if err == nil {
		err = confirm(ctx)
	}
	if err != nil && !errors.Is(err, errDuplicateChunk) {
		return nil, err
	}
	s.config.Faults.Reach("outbox.before_chunk_acknowledgement")
	return s.completeState(sequencer.NewBackfillState(backfill, staged)), nil
}

// checkReplacedGroup refuses a chunk with an event that is not of group.
func checkReplacedGroup(chunk *genpinv1.BackfillChunk, group string) error {
	for index, event := range chunk.Events {
		found := schema.GetEventGroup(event)
		if found != group {
			return apierror.NewInvalidField(fmt.Sprintf("events[%d]", index), found, "expected an event of the replaced group %q", group)
		}
	}
	return nil
}

// checkLiveStream returns STREAM_BEHIND unless a committed cut covers the chunk's source checkpoint.
// The chunk is proposed afterwards, so it gets a later generation than those live transactions.
func (s *Service) checkLiveStream(ctx context.Context, chunk *genpinv1.BackfillChunk) error {
	isReached := func(state *genpinv1.StreamState) bool {
		return state.GetStream() == chunk.LiveStream && bytes.Compare(state.SourceCheckpoint, chunk.SourceCheckpoint) >= 0
	}
	if cached := s.checkpointByStore[chunk.Store].Load(); cached != nil && cached.beginGeneration == chunk.BeginGeneration && isReached(cached.state) {
		return nil
	}
	state, err := s.config.GetStream(router.ResetHopCount(ctx), &genpinv1.GetStreamRequest{Stream: chunk.LiveStream})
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

// lockTermForChunk is LockTerm, but first waits until its backfill can stage, and for the chunks that were sent before this one.
// A chunk without a sequence number follows whatever is staged.
func (s *Service) lockTermForChunk(ctx context.Context, chunk *genpinv1.BackfillChunk) (Term, error) {
	for orderDeadline := time.Now().Add(ChunkOrderTimeout); ; {
		proposed := s.chunkProposed.Subscribe()
		_, leadershipChanged := s.config.BulkRoute.Group.WatchLeadership()
		term, err := s.config.Bulk.LockTerm(ctx)
		if err != nil {
			return nil, err
		}
		current := term.GetBackfillRecord(chunk.Store, chunk.BeginGeneration)
		sequence := cmp.Or(chunk.Sequence, current.GetNextSequence())
		if current.GetPhase() != genpinv1.BackfillPhase_BACKFILL_PHASE_OPEN ||
			sequence < current.NextSequence || sequence > current.NextSequence+limits.MaxPipelinedChunks {
			return term, nil
		}
		if byteCount := term.GetByteCount(); !s.canStage(s.config.Cuts.GetHead(), current, byteCount) {
			term.Unlock()
			if _, err := s.config.Cuts.WaitForHead(ctx, func(head *cutlog.Head) bool {
				return s.canStage(head, current, byteCount) || s.config.BulkRoute.Group.GetTermState().Term != term.GetNumber()
			}); err != nil {
				return nil, err
			}
			// The predecessors had to wait too.
			orderDeadline = time.Now().Add(ChunkOrderTimeout)
			continue
		}
		if sequence == current.NextSequence || !time.Now().Before(orderDeadline) {
			return term, nil
		}
		term.Unlock()
		select {
		case <-proposed:
		case <-leadershipChanged:
		case <-time.After(time.Until(orderDeadline)):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
