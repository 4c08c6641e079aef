package capture

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/bilmora/genpin/internal/wait"
)

const (
	// statusInterval spaces the status updates. Each asks for a keepalive, which reports the slot's progress.
	statusInterval = 100 * time.Millisecond
	// maxWorkerCount bounds the goroutines that convert rows, and the connections of a copy.
	maxWorkerCount = 8
	// maxQueuedBatches bounds what is read ahead of the publisher.
	maxQueuedBatches = 64
)

func getWorkerCount() int { return min(runtime.GOMAXPROCS(0), maxWorkerCount) }

// slotStream reads the slot from the last saved commit on, and converts its rows in parallel.
type slotStream struct {
	// batches are in the slot's order, and may still be in conversion.
	batches    chan *batch
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// openStream starts to read the changes of the leaves that p does not copy, or of all if it is resumed. planPosition is after every change of the
// catalog that p has. It uses s.source only until it returns.
func (a *attempt) openStream(ctx context.Context, p *plan, planPosition pglogrepl.LSN, probes *probeResults) (*slotStream, error) {
	converters := make([]*rowConverter, getWorkerCount())
	for index := range converters {
		bindings, err := a.bindTables(p.catalog)
		if err != nil {
			return nil, err
		}
		converters[index] = &rowConverter{bindings: bindings}
	}
	connection, reader, err := a.source.connectReplication(ctx)
	if err != nil {
		return nil, err
	}
	r := &receiver{connection: connection, reader: reader, plan: p, planPosition: planPosition, relations: map[uint32]*relation{}}
	if r.awaitedCommit, err = a.startReplication(ctx, connection); err != nil {
		connection.Close(ctx)
		return nil, err
	}
	stream := &slotStream{batches: make(chan *batch, maxQueuedBatches)}
	ctx, stream.cancel = context.WithCancel(ctx)
	unconverted := make(chan *batch, maxQueuedBatches)
	for _, converter := range converters {
		stream.goroutines.Go(func() {
			for received := range unconverted {
				received.convert(converter)
			}
		})
	}
	stream.goroutines.Go(func() { r.run(ctx, unconverted, stream.batches) })
	stream.goroutines.Go(func() {
		// The socket is read and written concurrently, which PgConn's context-aware methods do not permit.
		stop := context.AfterFunc(ctx, func() { connection.Conn().Close() })
		defer stop()
		defer connection.Conn().Close() // The receiver then reports the failure.
		a.sendStatusUpdates(ctx, connection, probes)
	})
	return stream, nil
}

func (s *slotStream) close() {
	s.cancel()
	s.goroutines.Wait()
}

// startReplication returns the last saved commit if the slot will send it first.
func (a *attempt) startReplication(ctx context.Context, connection *pgconn.PgConn) (*historyPoint, error) {
	history := a.writer.checkpoint.History
	start := history.CommitPosition
	if start == 0 {
		start = history.EndPosition
	}
	name := quoteIdentifier(a.Mapping.Name)
	options := pglogrepl.StartReplicationOptions{
		Mode: pglogrepl.LogicalReplication, PluginArgs: []string{"proto_version '1'", "publication_names " + quoteLiteral(name)},
	}
	if err := pglogrepl.StartReplication(ctx, connection, name, start, options); err != nil {
		return nil, fmt.Errorf("read replication slot %s: %w", name, err)
	}
	// The server silently starts at the slot's position if that is higher. Now nothing else can advance it.
	slot, err := a.source.findSlot(ctx, a.Mapping.Name)
	if err != nil {
		return nil, err
	}
	if gap := a.source.findGap(slot, a.writer.checkpoint); gap != "" {
		return nil, &copyNeededError{cause: errors.New(gap)}
	}
	// A restored server may have other commits between its slot and the saved position.
	a.writer.checkpoint.Position = max(slot.confirmedPosition, history.EndPosition)
	if history.CommitPosition == 0 || slot.confirmedPosition > history.CommitPosition {
		return nil, nil
	}
	return &history, nil
}

// sendStatusUpdates runs beside the receiver, so the server hears from capture while the outbox holds the receiver back.
func (a *attempt) sendStatusUpdates(ctx context.Context, connection *pgconn.PgConn, probes *probeResults) {
	for {
		position := a.writer.getAcknowledgedPosition()
		messages := [][]byte{encodeStatusUpdate(position, position)}
		// Under synchronous_standby_names = '*', commits would wait for capture while capture waits to see them.
		// The server passes over a connection whose last update has no flush position.
		if probes.latest.Load().hasSynchronousStandbys {
			messages = append(messages, encodeStatusUpdate(position, 0))
		}
		if _, err := connection.Conn().Write(slices.Concat(messages...)); err != nil {
			return
		}
		if wait.Sleep(ctx, statusInterval) != nil {
			return
		}
	}
}

// encodeStatusUpdate returns a message that asks for a reply. pglogrepl's own cannot leave out the flush position.
func encodeStatusUpdate(writePosition, flushPosition pglogrepl.LSN) []byte {
	clock := time.Since(time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC))
	data := []byte{pglogrepl.StandbyStatusUpdateByteID}
	for _, number := range []uint64{uint64(writePosition), uint64(flushPosition), uint64(flushPosition), uint64(clock.Microseconds())} {
		data = binary.BigEndian.AppendUint64(data, number)
	}
	encoded, _ := (&pgproto3.CopyData{Data: append(data, 1)}).Encode(nil) // It fails only above 1 GiB.
	return encoded
}
