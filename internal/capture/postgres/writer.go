package postgres

import (
	"context"
	"sync/atomic"

	"github.com/bilmora/genpin/internal/capture"
)

// writer keeps the checkpoint in step with the events that one attempt adds to the stream.
type writer struct {
	*capture.Writer
	// plan is that of the rows that are added from the slot.
	plan *plan
	// checkpoint describes the state after the added events, and submitted that after the last transaction.
	checkpoint, submitted checkpoint
	// isPositionVerified is true once the slot has proved that it continues the submitted state.
	isPositionVerified bool
	// acknowledged is nil until a checkpoint of this attempt is saved. Any goroutine may read it.
	acknowledged atomic.Pointer[checkpointHeader]
}

func newWriter(stream *capture.Writer) (*writer, error) {
	saved, err := decodeCheckpoint(stream.GetCheckpoint())
	return &writer{Writer: stream, checkpoint: saved.clone(), submitted: saved}, err
}

// addBatch adds the events of a batch, and advances the checkpoint. It calls onBoundary at each boundary, and stops at
// its error. Otherwise it returns the batch's error.
func (w *writer) addBatch(ctx context.Context, received *batch, onBoundary func(current boundary, isLast bool) error) error {
	<-received.converted
	addedRowCount := 0
	for index, current := range received.boundaries {
		if err := w.addRows(ctx, received, addedRowCount, current.rowCount); err != nil {
			return err
		}
		addedRowCount = current.rowCount
		w.isPositionVerified = true
		w.checkpoint.Position = max(w.checkpoint.Position, current.position)
		if current.committed.EndPosition != 0 {
			w.checkpoint.History = current.committed
		}
		if err := onBoundary(current, index == len(received.boundaries)-1); err != nil {
			return err
		}
	}
	if received.err != nil {
		return received.err
	}
	return w.addRows(ctx, received, addedRowCount, len(received.rows))
}

// addRows adds the events of received.rows[start:end].
func (w *writer) addRows(ctx context.Context, received *batch, start, end int) error {
	for _, row := range received.rows[start:end] {
		if row.origin != nil {
			if err := w.plan.checkOrigin(row.relation.tableIndex, row.origin); err != nil {
				return &copyNeededError{table: row.relation.table.sourceTable, cause: err}
			}
		}
		if row.digestChange != 0 {
			w.checkpoint.keyDigests[row.relation.table.root.quotedName] += row.digestChange
		}
	}
	return w.AddEvents(ctx, received.events[received.eventCounts[start]:received.eventCounts[end]]...)
}

// submit queues the added events, if any, and the checkpoint as one transaction.
func (w *writer) submit(ctx context.Context) error {
	w.checkpoint.Format = checkpointFormat
	w.checkpoint.trackDivergence(w.submitted.checkpointHeader)
	header := w.checkpoint.checkpointHeader
	if err := w.Submit(ctx, w.checkpoint.encode(), func() { w.acknowledged.Store(&header) }); err != nil {
		return err
	}
	w.submitted = w.checkpoint.clone()
	return nil
}

// save submits and waits for the acknowledgement.
func (w *writer) save(ctx context.Context) error {
	if err := w.submit(ctx); err != nil {
		return err
	}
	return w.Flush(ctx)
}

// getAcknowledgedHeader returns the zero value until a checkpoint of this attempt is saved.
func (w *writer) getAcknowledgedHeader() checkpointHeader {
	if header := w.acknowledged.Load(); header != nil {
		return *header
	}
	return checkpointHeader{}
}
