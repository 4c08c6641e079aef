package capture

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/jackc/pglogrepl"
	"google.golang.org/protobuf/encoding/protowire"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/capture/mapping"
	"github.com/bilmora/genpin/internal/limits"
)

const (
	// maxTransactionBytes leaves room for the other fields of an append request.
	maxTransactionBytes = limits.MaxAppendRequestBytes - 64<<10
	// partBytes is the size of the parts of an initial copy that need not be atomic.
	partBytes = 256 << 10
)

var errTooLarge = fmt.Errorf("more than %d events or %d MiB", limits.MaxEventsPerRequest, limits.MaxAppendRequestBytes>>20)

// splitMode says whether the events between two commits may be submitted in parts.
type splitMode uint8

const (
	splitNever splitMode = iota
	splitIfTooLarge
	splitAlways
)

// writer collects row changes into transactions and submits them with their checkpoint.
type writer struct {
	producer *client.Producer
	// checkpoint is submitted with the next transaction.
	checkpoint checkpoint
	// acknowledgedPosition may be read by any goroutine.
	acknowledgedPosition atomic.Uint64

	submitted checkpoint
	events    []*genpinv1.Event
	byteCount int
}

func openWriter(ctx context.Context, genpin *client.Client, stream string) (*writer, error) {
	// The stream of another kind of producer must not be fenced.
	if state, err := genpin.GetStream(ctx, stream); err == nil {
		if _, err := decodeCheckpoint(state.SourceCheckpoint); err != nil {
			return nil, fmt.Errorf("stream %q: %w; set another name in the mapping file", stream, err)
		}
	} else if apierror.GetReason(err) != apierror.StreamNotFound {
		return nil, err
	}
	producer, err := genpin.OpenProducer(ctx, stream)
	if err != nil {
		return nil, err
	}
	w := &writer{producer: producer}
	if w.submitted, err = decodeCheckpoint(producer.GetResumeState().SourceCheckpoint); err != nil {
		producer.Close()
		return nil, fmt.Errorf("stream %q: %w", stream, err)
	}
	w.acknowledgedPosition.Store(uint64(w.submitted.position))
	return w, nil
}

// resume discards an unfinished transaction, and waits until checkpoint is the saved one.
func (w *writer) resume(ctx context.Context) error {
	w.checkpoint, w.events, w.byteCount = w.submitted, nil, 0
	return w.producer.Flush(ctx)
}

// addChange adds the events of one row change. It returns errTooLarge if they do not fit and mode is splitNever.
func (w *writer) addChange(ctx context.Context, binding *mapping.Binding, oldRow, newRow []mapping.Value, mode splitMode) error {
	previousCount := len(w.events)
	events, err := binding.AppendEvents(w.events, oldRow, newRow)
	if err != nil {
		return err
	}
	addedBytes := 0
	for _, event := range events[previousCount:] {
		addedBytes += 1 + protowire.SizeBytes(event.SizeVT())
	}
	isTooLarge := len(events) > limits.MaxEventsPerRequest || w.byteCount+addedBytes > maxTransactionBytes
	if isTooLarge && mode == splitNever {
		return errTooLarge
	}
	if isTooLarge || mode == splitAlways && w.byteCount >= partBytes {
		if err := w.submit(ctx); err != nil {
			return err
		}
		events = append(w.events, events[previousCount:]...)
	}
	w.events, w.byteCount = events, w.byteCount+addedBytes
	return nil
}

// submit queues the collected events, if any, and the checkpoint as one transaction.
func (w *writer) submit(ctx context.Context) error {
	position := w.checkpoint.position
	err := w.producer.Submit(ctx, w.events, w.checkpoint.encode(), func(_ *genpinv1.AppendResponse, err error) {
		if err == nil {
			w.acknowledgedPosition.Store(uint64(position))
		}
	})
	if err != nil {
		return err
	}
	clear(w.events)
	w.submitted, w.events, w.byteCount = w.checkpoint, w.events[:0], 0
	return nil
}

// save submits and waits for the acknowledgement.
func (w *writer) save(ctx context.Context) error {
	if err := w.submit(ctx); err != nil {
		return err
	}
	return w.producer.Flush(ctx)
}

func (w *writer) getAcknowledgedPosition() pglogrepl.LSN {
	return pglogrepl.LSN(w.acknowledgedPosition.Load())
}
