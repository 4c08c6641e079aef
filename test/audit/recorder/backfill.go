package recorder

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/test/audit/history"
)

const (
	eventsPerChunk = 40
	// retriedBackfillCount is the number of ended backfills of a store whose calls are repeated.
	retriedBackfillCount = 8
)

// endedBackfill holds the calls of a backfill that are repeated during later ones.
type endedBackfill struct {
	end *genpinv1.EndBackfillRequest
	// The last chunk may not have been staged.
	chunks []*genpinv1.BackfillChunk
}

// runBackfills runs one backfill after another over the keys that the streams change.
func (c *client) runBackfills(ctx, load context.Context, store genpinv1.Store) error {
	var ended []endedBackfill
	for c.pause(load, 20) {
		backfill, err := c.runBackfill(ctx, load, store, ended)
		if err != nil {
			return err
		}
		ended = append(ended[max(len(ended)+1-retriedBackfillCount, 0):], backfill)
	}
	// One more begins after the load, so that a short run has retries too.
	_, err := c.runBackfill(ctx, load, store, ended)
	return err
}

// retryEndedBackfill repeats the end and one chunk of a random element of ended, if it has one.
func (c *client) retryEndedBackfill(ended []endedBackfill) {
	if len(ended) > 0 {
		retried := pickElement(c.random, ended)
		_ = c.callOnce(history.EndBackfill, retried.end, &genpinv1.BackfillState{}, callTimeout)
		_ = c.callOnce(history.StageBackfillChunk, pickElement(c.random, retried.chunks), &genpinv1.BackfillState{}, callTimeout)
	}
}

func (c *client) runBackfill(ctx, load context.Context, store genpinv1.Store, earlier []endedBackfill) (endedBackfill, error) {
	// RequireUniqueName makes the first release refuse a BeginBackfill that is delayed until after the end too.
	begin := &genpinv1.BeginBackfillRequest{Store: store, Name: fmt.Sprint("audit-", time.Now().UnixNano()), RequireUniqueName: true}
	state := &genpinv1.BackfillState{}
	if err := c.callUntilSuccess(ctx, history.BeginBackfill, begin, state); err != nil {
		return endedBackfill{}, err
	}
	c.retryEndedBackfill(earlier)
	var chunks []*genpinv1.BackfillChunk
	sentKeys, sequence := map[string]bool{}, state.NextSequence
	for roundCount := 1 + c.drawIndex(30); roundCount > 0 && c.pause(load, 30); roundCount-- {
		var group errgroup.Group
		for range 1 + c.random.IntN(3) {
			chunk, sender := c.drawChunk(state, sequence, sentKeys), c.newClient()
			chunks, sequence = append(chunks, chunk), sequence+1
			group.Go(func() error {
				_ = sender.callOnce(history.StageBackfillChunk, chunk, &genpinv1.BackfillState{}, sender.drawWriteTimeout())
				return sender.callUntilSuccess(ctx, history.StageBackfillChunk, chunk, &genpinv1.BackfillState{})
			})
		}
		if err := group.Wait(); err != nil {
			return endedBackfill{}, err
		}
		if c.drawChance(0.2) {
			_ = c.callOnce(history.BeginBackfill, begin, &genpinv1.BackfillState{}, callTimeout)
		}
		if c.drawChance(0.5) {
			c.retryEndedBackfill(earlier)
		}
	}
	// One more chunk races with the end, and is repeated after it.
	lastChunk, sender := c.drawChunk(state, sequence, sentKeys), c.newClient()
	var race errgroup.Group
	race.Go(func() error {
		_ = sender.callOnce(history.StageBackfillChunk, lastChunk, &genpinv1.BackfillState{}, callTimeout)
		return nil
	})
	end := &genpinv1.EndBackfillRequest{Store: store, BeginGeneration: state.BeginGeneration, Cancel: c.drawChance(0.3)}
	race.Go(func() error { return c.callUntilSuccess(ctx, history.EndBackfill, end, &genpinv1.BackfillState{}) })
	if err := race.Wait(); err != nil {
		return endedBackfill{}, err
	}
	_ = c.callOnce(history.StageBackfillChunk, lastChunk, &genpinv1.BackfillState{}, callTimeout)
	return endedBackfill{end, append(chunks, lastChunk)}, nil
}

// drawChunk returns a chunk of keys that are not in sentKeys, and adds them.
func (c *client) drawChunk(state *genpinv1.BackfillState, sequence uint64, sentKeys map[string]bool) *genpinv1.BackfillChunk {
	m := c.allocateMarker()
	chunk := &genpinv1.BackfillChunk{
		Store: state.Store, BeginGeneration: state.BeginGeneration, Sequence: sequence,
		Events: []*genpinv1.Event{c.buildChunkMarker(state.Store, m)}, ResumePosition: encodeCheckpoint(sequence),
	}
	for range eventsPerChunk {
		if event, key := c.drawEvent(state.Store, c.getSharedSpace(), c.drawIndex(c.CustomerCount), m); !sentKeys[key] {
			sentKeys[key] = true
			chunk.Events = append(chunk.Events, event)
		}
	}
	if state.Store == genpinv1.Store_STORE_DOCUMENT {
		chunk.Events = c.addNoteEvents(chunk.Events, c.getSharedSpace(), m, sentKeys)
	}
	if c.drawChance(0.4) && c.isCapturedStreamOpen.Load() {
		chunk.LiveStream, chunk.SourceCheckpoint = capturedStream, encodeCheckpoint(c.capturedSequence.Load()+1+c.random.Uint64N(4))
	}
	return chunk
}
