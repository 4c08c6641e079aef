package load

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/capture/mapping"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/tablefile"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// maxPendingChunkCount chunks cover the time that one takes to be committed and cut.
	maxPendingChunkCount = limits.MaxPipelinedChunks / 2
	retryInterval        = 250 * time.Millisecond
)

// retryCall repeats call while its error is transient.
func retryCall[Result any](ctx context.Context, call func() (Result, error)) (Result, error) {
	for {
		result, err := call()
		if !apierror.IsTransient(err) || wait.Sleep(ctx, retryInterval) != nil {
			return result, err
		}
	}
}

// runBackfills saves the rows with one backfill of each store. Chunk n of each has the events of batch n, so the
// backfills themselves record how far an earlier run has come. replacedGroup may be empty.
func (l *loader) runBackfills(ctx context.Context, stores []genpinv1.Store, replacedGroup string) error {
	var backfills []*genpinv1.BackfillState
	for _, store := range stores {
		backfill, err := l.beginBackfill(ctx, store, replacedGroup)
		if err != nil {
			return err
		}
		backfills = append(backfills, backfill)
	}
	err := l.stageChunks(ctx, backfills)
	isCancelled := errors.Is(err, tablefile.ErrInputChanged)
	if err != nil && !isCancelled {
		return fmt.Errorf("%w\nrepeat the command with the same input to continue the load", err)
	}
	for _, backfill := range backfills {
		request := &genpinv1.EndBackfillRequest{
			Store: backfill.Store, BeginGeneration: backfill.BeginGeneration, HistoryId: backfill.HistoryId, Cancel: isCancelled,
		}
		ended, err := retryCall(ctx, func() (*genpinv1.BackfillState, error) { return l.Client.EndBackfill(ctx, request) })
		if err != nil {
			return fmt.Errorf("%w\nthe load may have finished; repeating the command is safe", err)
		}
		l.result.Generation = ended.EndGeneration
		l.result.SessionToken = ended.SessionToken
	}
	return err
}

// beginBackfill resumes the open backfill of this input, or begins one as soon as the store has no other.
func (l *loader) beginBackfill(ctx context.Context, store genpinv1.Store, replacedGroup string) (*genpinv1.BackfillState, error) {
	lastWarning := ""
	// The name of an ended backfill cannot be used again, so the loads of one input are numbered.
	for loadNumber := 1; ; {
		name := fmt.Sprint(l.formatName(), "-", loadNumber)
		backfill, err := retryCall(ctx, func() (*genpinv1.BackfillState, error) {
			if replacedGroup != "" {
				return l.Client.BeginReplacement(ctx, replacedGroup, name)
			}
			return l.Client.BeginBackfill(ctx, store, name)
		})
		switch reason := apierror.GetReason(err); {
		case reason == apierror.BackfillEnded, err == nil && backfill.Phase != genpinv1.BackfillPhase_BACKFILL_PHASE_OPEN:
			loadNumber++
		case reason == apierror.BackfillConflict:
			if warning := apierror.FromError(err).Message; warning != lastWarning {
				lastWarning = warning
				l.Progress.Warn("waiting: " + warning)
			}
			if wait.Sleep(ctx, retryInterval) != nil {
				return nil, err
			}
		default:
			return backfill, err
		}
	}
}

func (l *loader) stageChunks(ctx context.Context, backfills []*genpinv1.BackfillState) error {
	calls, callContext := errgroup.WithContext(ctx)
	// pending has a channel for each of the last chunks. Waiting for the oldest bounds how far any is sent ahead.
	var pending []chan struct{}
	err := l.saveRows(callContext, func(batch *convertedBatch) error {
		for _, backfill := range backfills {
			if batch.number < backfill.NextSequence {
				continue
			}
			chunk := &genpinv1.BackfillChunk{
				Store: backfill.Store, BeginGeneration: backfill.BeginGeneration, HistoryId: backfill.HistoryId, Sequence: batch.number,
			}
			for _, event := range batch.events {
				if len(backfills) == 1 || mapping.GetPutKey(event).GetStore() == backfill.Store {
					chunk.Events = append(chunk.Events, event)
				}
			}
			if len(pending) == maxPendingChunkCount {
				if err := wait.Receive(callContext, pending[0]); err != nil {
					return err
				}
				pending = pending[1:]
			}
			staged := make(chan struct{})
			pending = append(pending, staged)
			calls.Go(func() error {
				defer close(staged)
				return l.stageChunk(callContext, chunk)
			})
		}
		return nil
	})
	// A failed call is the cause of a cancelled read.
	if callErr := calls.Wait(); callErr != nil {
		return callErr
	}
	return err
}

// stageChunk also repeats a chunk that has overtaken its predecessor, which another call is still repeating.
func (l *loader) stageChunk(ctx context.Context, chunk *genpinv1.BackfillChunk) error {
	for {
		_, err := retryCall(ctx, func() (*genpinv1.BackfillState, error) { return l.Client.StageBackfillChunk(ctx, chunk) })
		if apierror.GetReason(err) != apierror.SequenceGap || wait.Sleep(ctx, retryInterval) != nil {
			return err
		}
	}
}
