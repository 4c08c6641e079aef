package postgres

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/bilmora/genpin/internal/wait"
)

const (
	// statusInterval spaces the status updates. Each asks for a keepalive, which reports the slot's progress.
	statusInterval      = 100 * time.Millisecond
	outboxCheckInterval = time.Second
	// outboxTimeoutFactor times CallTimeout is how long capture holds the slot while it cannot reach the outbox.
	outboxTimeoutFactor = 3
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

// openStream starts to read the changes of the tables that p does not copy, or of all if it is resumed.
// It uses a.source only until it returns.
func (a *attempt) openStream(ctx context.Context, p *plan) (*slotStream, error) {
	converters := make([]*rowConverter, getWorkerCount())
	for index := range converters {
		bindings, err := a.BindTables(p.listColumns())
		if err != nil {
			return nil, err
		}
		converters[index] = &rowConverter{bindings: bindings}
	}
	monitor, err := a.connectSameServer(ctx)
	if err != nil {
		return nil, err
	}
	connection, reader, err := a.source.connectReplication(ctx)
	if err != nil {
		monitor.connection.Close(ctx)
		return nil, err
	}
	r := &receiver{
		connection: connection, reader: reader, plan: p,
		relations: map[uint32]*relation{}, leafIdentities: map[*tablePlan]map[uint32][]string{},
	}
	// wal_sender_timeout ends this session if capture's host is lost.
	if err = connection.Exec(ctx, disableUserTimeoutStatement).Close(); err == nil {
		r.awaitedCommit, err = a.startReplication(ctx, connection)
	}
	if err != nil {
		connection.Close(ctx)
		monitor.connection.Close(ctx)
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
	// The connection is closed also while the outbox blocks the receiver, because it keeps the source from shutting
	// down, and another instance from reading the slot. The receiver then reports the failure.
	connectionContext, closeConnection := context.WithCancelCause(ctx)
	stream.goroutines.Go(func() { closeConnection(a.watchOutbox(connectionContext)) })
	stream.goroutines.Go(func() {
		defer monitor.connection.Close(ctx)
		closeConnection(a.sendStatusUpdates(connectionContext, connection, monitor))
	})
	stream.goroutines.Go(func() {
		<-connectionContext.Done()
		if ctx.Err() == nil {
			a.Logger.Warn("closing the replication connection", "cause", context.Cause(connectionContext))
		}
		// The socket is read and written concurrently, which PgConn's context-aware methods do not permit.
		connection.Conn().Close()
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
	name := quoteIdentifier(a.slotName)
	options := pglogrepl.StartReplicationOptions{
		Mode:       pglogrepl.LogicalReplication,
		PluginArgs: []string{"proto_version '1'", "publication_names " + quoteLiteral(quoteIdentifier(a.Mapping.Name))},
	}
	if err := pglogrepl.StartReplication(ctx, connection, name, start, options); err != nil {
		return nil, fmt.Errorf("read replication slot %s: %w", name, err)
	}
	// The server silently starts at the slot's position if that is higher. Now nothing else can advance it.
	var slot *replicationSlot
	err := a.source.runAndReleaseLocks(ctx, func() (err error) {
		slot, err = a.source.findSlot(ctx, a.slotName)
		return err
	})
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

// sendStatusUpdates runs beside the receiver, so the server hears from capture while the outbox holds the receiver
// back. It fails when monitor does, as in a shutdown of the server.
func (a *attempt) sendStatusUpdates(ctx context.Context, connection *pgconn.PgConn, monitor *source) error {
	for {
		// The position is read first, so it confirms no commit that began to wait for capture after the check.
		acknowledged := a.writer.getAcknowledgedHeader()
		if err := monitor.checkSynchronousStandbys(ctx); err != nil {
			return err
		}
		if _, err := connection.Conn().Write(encodeStatusUpdate(acknowledged)); err != nil {
			return err
		}
		if err := wait.Sleep(ctx, statusInterval); err != nil {
			return err
		}
	}
}

// watchOutbox fails once the stream's partition has not answered for outboxTimeoutFactor times CallTimeout.
func (a *attempt) watchOutbox(ctx context.Context) error {
	for {
		if err := wait.Sleep(ctx, outboxCheckInterval); err != nil {
			return err
		}
		callContext, cancel := context.WithTimeout(ctx, outboxTimeoutFactor*a.CallTimeout)
		_, err := a.Client.GetStream(callContext, a.Mapping.Name)
		cancel()
		if err != nil {
			return fmt.Errorf("get stream %q: %w", a.Mapping.Name, err)
		}
	}
}

// encodeStatusUpdate returns a message that confirms saved and asks for a reply. pglogrepl sends its own through the
// connection's Frontend, which the receiver is using.
func encodeStatusUpdate(saved checkpointHeader) []byte {
	clock := time.Since(postgresEpoch)
	data := []byte{pglogrepl.StandbyStatusUpdateByteID}
	// The positions are those of write, flush and apply. The slot keeps the second.
	for _, number := range []uint64{uint64(saved.Position), uint64(saved.getConfirmablePosition()), uint64(saved.Position), uint64(clock.Microseconds())} {
		data = binary.BigEndian.AppendUint64(data, number)
	}
	encoded, _ := (&pgproto3.CopyData{Data: append(data, 1)}).Encode(nil) // It fails only above 1 GiB.
	return encoded
}
