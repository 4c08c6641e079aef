package load

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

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
	// maxChunkBytes ends a chunk. Events repeat the names of properties and labels, so they can be far larger than their batch.
	maxChunkBytes = 4 << 20
	// allEvents is the primary's eventCount once the chunks of every store are staged.
	allEvents = math.MaxUint64
	// abandonedDigest is the claim of a run that is about to cancel the backfills.
	abandonedDigest = 0
)

// chunkPosition is the resume position of a chunk.
type chunkPosition struct {
	// digest is that of the load.
	digest uint64
	// eventCount counts the store's events up to the end of the chunk.
	eventCount uint64
}

func decodeChunkPosition(state *genpinv1.BackfillState) chunkPosition {
	digest, length := binary.Uvarint(state.ResumePosition)
	eventCount, _ := binary.Uvarint(state.ResumePosition[max(length, 0):])
	return chunkPosition{digest, eventCount}
}

// newChunk returns the next chunk of the backfill, and advances state past it.
func newChunk(state *genpinv1.BackfillState, events []*genpinv1.Event, position chunkPosition) *genpinv1.BackfillChunk {
	chunk := &genpinv1.BackfillChunk{
		Store: state.Store, BeginGeneration: state.BeginGeneration, HistoryId: state.HistoryId, Sequence: state.NextSequence,
		Events: events, ResumePosition: binary.AppendUvarint(binary.AppendUvarint(nil, position.digest), position.eventCount),
	}
	state.NextSequence++
	state.ResumePosition = chunk.ResumePosition
	return chunk
}

// splitEvents returns consecutive parts of events, of which each ends once it has maxChunkBytes.
func splitEvents(events []*genpinv1.Event) (parts [][]*genpinv1.Event) {
	start, byteCount := 0, 0
	for index, event := range events {
		if byteCount += event.SizeVT(); byteCount >= maxChunkBytes || index == len(events)-1 {
			parts = append(parts, events[start:index+1])
			start, byteCount = index+1, 0
		}
	}
	return parts
}

// runBackfills saves the checked rows.
func (l *loader) runBackfills(ctx context.Context) error {
	if err := l.claimBackfills(ctx); err != nil {
		return l.backfills.abandon(ctx, err)
	}
	err := l.stageChunks(ctx)
	if states := l.backfills.states; err == nil && len(states) > 1 {
		_, err = l.stageChunk(ctx, newChunk(states[0], nil, chunkPosition{l.digest, allEvents}))
	}
	if err != nil && !isPermanent(err) {
		return fmt.Errorf("%w\nrepeat the command with the same input to continue the load", err)
	}
	ended, endErr := l.backfills.end(ctx, err != nil)
	switch {
	case err != nil:
		return errors.Join(err, endErr)
	case endErr != nil:
		return fmt.Errorf("%w\nthe load may have finished; repeat the command only if `genpin status` shows its backfill as open, "+
			"because a new load overwrites what live events have written", endErr)
	}
	l.result.Generation = ended.EndGeneration
	l.result.SessionToken = ended.SessionToken
	return nil
}

// isPermanent reports whether a run that continues the backfills would fail with err again.
func isPermanent(err error) bool {
	reason := apierror.GetReason(err)
	return errors.Is(err, tablefile.ErrInputChanged) ||
		reason == apierror.InvalidArgument || reason == apierror.LimitExceeded || reason == apierror.BackfillEnded
}

// claimBackfills records the digest in the primary's first chunk, which is empty. If a load of other rows has the
// backfills' name, it waits for that load's end. If that has ended them before the claim, it begins others.
func (l *loader) claimBackfills(ctx context.Context) error {
	var endedErr error
	for ; ; l.backfills.states = nil {
		if err := l.backfills.begin(ctx); err != nil {
			return err
		}
		primary := l.backfills.states[0]
		// Only the marker makes the new backfills keep the live writes that the ended ones had recorded.
		if endedErr != nil && primary.SourceMarker == 0 {
			return endedErr
		}
		var err error
		if len(primary.ResumePosition) == 0 {
			primary, err = l.stageChunk(ctx, newChunk(primary, nil, chunkPosition{digest: l.digest}))
		}
		if err == nil && decodeChunkPosition(primary).digest == abandonedDigest {
			err = apierror.New(apierror.BackfillEnded, "backfill %q was abandoned by a load of files with the same names and sizes", primary.Name)
		}
		if apierror.GetReason(err) == apierror.BackfillEnded {
			endedErr = err
			if _, err = l.backfills.end(ctx, true); err == nil || apierror.GetReason(err) == apierror.BackfillEnded {
				continue
			}
		}
		if err != nil {
			return err
		}
		if decodeChunkPosition(primary).digest == l.digest {
			return nil
		}
	}
}

// stageChunks stages the events that follow the position of each backfill.
func (l *loader) stageChunks(ctx context.Context) error {
	calls, callContext := errgroup.WithContext(ctx)
	// pending has a channel for each of the last chunks. Waiting for the oldest bounds how far any is sent ahead.
	var pending []chan struct{}
	lastStagedByStore := map[genpinv1.Store]chan struct{}{}
	sendChunk := func(chunk *genpinv1.BackfillChunk) error {
		if len(pending) == maxPendingChunkCount {
			if err := wait.Receive(callContext, pending[0]); err != nil {
				return err
			}
			pending = pending[1:]
		}
		predecessorStaged, staged := lastStagedByStore[chunk.Store], make(chan struct{})
		pending, lastStagedByStore[chunk.Store] = append(pending, staged), staged
		calls.Go(func() error {
			_, err := l.stageChunk(callContext, chunk)
			// The chunk may have overtaken a predecessor that another call is still repeating. A gap that outlasts
			// that call is one of acknowledged chunks, which a rollback has lost.
			if apierror.GetReason(err) == apierror.SequenceGap && predecessorStaged != nil && wait.Receive(callContext, predecessorStaged) == nil {
				_, err = l.stageChunk(callContext, chunk)
			}
			if err == nil {
				close(staged)
			}
			return err
		})
		return nil
	}
	eventCounts := make([]uint64, len(l.backfills.states))
	err := l.saveRows(callContext, func(batch *convertedBatch) error {
		for index, state := range l.backfills.states {
			events := l.selectEvents(batch.events, state.Store)
			stagedCount := min(decodeChunkPosition(state).eventCount-eventCounts[index], uint64(len(events)))
			eventCounts[index] += stagedCount
			for _, part := range splitEvents(events[stagedCount:]) {
				eventCounts[index] += uint64(len(part))
				if err := sendChunk(newChunk(state, part, chunkPosition{l.digest, eventCounts[index]})); err != nil {
					return err
				}
			}
		}
		return nil
	})
	// A failed call is the cause of a cancelled read.
	if callErr := calls.Wait(); callErr != nil {
		return callErr
	}
	return err
}

func (l *loader) selectEvents(events []*genpinv1.Event, store genpinv1.Store) (selected []*genpinv1.Event) {
	if len(l.backfills.stores) == 1 {
		return events
	}
	for _, event := range events {
		if mapping.GetPutKey(event).GetStore() == store {
			selected = append(selected, event)
		}
	}
	return selected
}

func (l *loader) stageChunk(ctx context.Context, chunk *genpinv1.BackfillChunk) (*genpinv1.BackfillState, error) {
	return retryCall(ctx, func() (*genpinv1.BackfillState, error) { return l.Client.StageBackfillChunk(ctx, chunk) })
}
