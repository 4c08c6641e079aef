package recorder

import (
	"context"

	"golang.org/x/sync/errgroup"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/test/audit/history"
)

const eventsPerChunk = 40

// runBackfills runs one backfill after another over the keys that the streams change.
func (c *client) runBackfills(ctx, load context.Context, store genpinv1.Store) error {
	for c.pause(load, 20) {
		if err := c.runBackfill(ctx, load, store); err != nil {
			return err
		}
	}
	return nil
}

func (c *client) runBackfill(ctx, load context.Context, store genpinv1.Store) error {
	// With a constant name, a delayed BeginBackfill opens a backfill that the next call resumes.
	begin, state := &genpinv1.BeginBackfillRequest{Store: store, Name: "audit"}, &genpinv1.BackfillState{}
	if err := c.callUntilSuccess(ctx, history.BeginBackfill, begin, state); err != nil {
		return err
	}
	sentKeys, sequence := map[string]bool{}, state.NextSequence
	for roundCount := 1 + c.drawIndex(30); roundCount > 0 && c.pause(load, 30); roundCount-- {
		var group errgroup.Group
		for range 1 + c.random.IntN(3) {
			chunk, sender := c.drawChunk(state, sequence, sentKeys), c.newClient()
			sequence++
			group.Go(func() error {
				_ = sender.callOnce(history.StageBackfillChunk, chunk, &genpinv1.BackfillState{}, sender.drawWriteTimeout())
				return sender.callUntilSuccess(ctx, history.StageBackfillChunk, chunk, &genpinv1.BackfillState{})
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		if c.drawChance(0.2) {
			_ = c.callOnce(history.BeginBackfill, begin, &genpinv1.BackfillState{}, callTimeout)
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
		return err
	}
	_ = c.callOnce(history.StageBackfillChunk, lastChunk, &genpinv1.BackfillState{}, callTimeout)
	return nil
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
	if c.drawChance(0.4) {
		chunk.LiveStream, chunk.SourceCheckpoint = capturedStream, encodeCheckpoint(c.capturedSequence.Load()+1+c.random.Uint64N(4))
	}
	return chunk
}
