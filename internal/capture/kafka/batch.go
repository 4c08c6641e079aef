package kafka

import (
	"context"
	"fmt"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/capture"
	"github.com/bilmora/genpin/internal/limits"
)

// Units are submitted together up to these sizes, which are below those at which the writer stages a transaction.
const (
	maxBatchBytes      = 1 << 20
	maxBatchEventCount = capture.PartEventCount / 2
)

// batch collects whole units into transactions of the stream. A unit that is still open never delays an earlier one.
type batch struct {
	writer *capture.Writer
	// encodeCheckpoint returns the checkpoint after the last whole unit.
	encodeCheckpoint func() []byte

	// events has those of the whole units, and from wholeCount on those of the open unit.
	events                []*genpinv1.Event
	wholeCount            int
	byteCount, wholeBytes int
	hasWholeUnit          bool
	// isStreaming is true while the open unit is too large for events, and goes to the writer at once.
	isStreaming bool
}

// addEvents adds events of byteCount bytes to the open unit.
func (b *batch) addEvents(ctx context.Context, events []*genpinv1.Event, byteCount int) error {
	if b.isStreaming {
		return b.writer.AddEvents(ctx, events...)
	}
	b.events = append(b.events, events...)
	b.byteCount += byteCount
	if !b.isFull() {
		return nil
	}
	if err := b.submitWholeUnits(ctx); err != nil || !b.isFull() {
		return err
	}
	b.isStreaming = true
	err := b.writer.AddEvents(ctx, b.events...)
	b.removeEvents(len(b.events), b.byteCount)
	return err
}

func (b *batch) isFull() bool {
	return b.byteCount > maxBatchBytes || len(b.events) > maxBatchEventCount
}

func (b *batch) removeEvents(count, byteCount int) {
	remainingCount := copy(b.events, b.events[count:])
	clear(b.events[remainingCount:])
	b.events = b.events[:remainingCount]
	b.byteCount -= byteCount
}

// endUnit makes the open unit whole. encodeCheckpoint must include it already.
func (b *batch) endUnit(ctx context.Context) error {
	b.wholeCount = len(b.events)
	b.wholeBytes = b.byteCount
	b.hasWholeUnit = true
	if !b.isStreaming {
		return nil
	}
	b.isStreaming = false
	return b.submitWholeUnits(ctx)
}

// submitWholeUnits queues the whole units, if there are any, as one transaction.
func (b *batch) submitWholeUnits(ctx context.Context) error {
	if !b.hasWholeUnit {
		return nil
	}
	encoded := b.encodeCheckpoint()
	if len(encoded) > limits.MaxSourceCheckpointBytes {
		return fmt.Errorf("the mapping needs a source checkpoint of %d bytes, expected at most %d; divide it between two captures%s",
			len(encoded), limits.MaxSourceCheckpointBytes, startOverRemedy)
	}
	if err := b.writer.AddEvents(ctx, b.events[:b.wholeCount]...); err != nil {
		return err
	}
	b.removeEvents(b.wholeCount, b.wholeBytes)
	b.wholeCount = 0
	b.wholeBytes = 0
	b.hasWholeUnit = false
	return b.writer.Submit(ctx, encoded, func() {})
}
