package capture

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sync/errgroup"

	"github.com/bilmora/genpin/internal/wait"
)

const (
	// statusInterval spaces the status updates. Each asks for a keepalive, which reports the slot's progress.
	statusInterval = 200 * time.Millisecond
	receiveTimeout = 2 * senderTimeout
	// idleProgressInterval spaces the checkpoints that only skip WAL without mapped changes.
	idleProgressInterval = time.Second
	// heartbeatInterval spaces the checks of the tables. Each is followed by a checkpoint, which keeps the stream
	// from expiring and tells an idle capture that it was fenced.
	heartbeatInterval = 5 * time.Second
)

// follower reads the slot.
type follower struct {
	decoder
	connection                  *pgconn.PgConn
	progressTime, heartbeatTime time.Time
}

// followSlot appends the slot's transactions until an error.
func (s *session) followSlot(ctx context.Context) error {
	connection, err := s.connectReplication(ctx)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	name, start := quoteIdentifier(s.Mapping.Name), s.writer.checkpoint
	if err := pglogrepl.StartReplication(ctx, connection, name, start.position, pglogrepl.StartReplicationOptions{
		Mode: pglogrepl.LogicalReplication, PluginArgs: []string{"proto_version '1'", "publication_names " + quoteLiteral(name)},
	}); err != nil {
		return fmt.Errorf("read replication slot %s: %w", name, err)
	}
	// The server silently starts at the slot's position if that is higher. Now nothing else can advance it.
	if err := s.checkSlot(ctx); err != nil {
		return err
	}
	s.Logger.Info("following the source", "slot", s.Mapping.Name, "position", start.position.String())

	f := &follower{decoder: decoder{session: s, relations: map[uint32]*relation{}}, connection: connection}
	group, groupContext := errgroup.WithContext(ctx)
	// The socket is read and written concurrently, which PgConn's context-aware methods do not permit.
	defer context.AfterFunc(groupContext, func() { connection.Conn().Close() })()
	group.Go(func() error { return f.receiveMessages(groupContext) })
	group.Go(func() error { return f.sendStatusUpdates(groupContext) })
	group.Go(func() error { return f.completeInitialLoad(groupContext, start.snapshotPosition) })
	return group.Wait()
}

// sendStatusUpdates runs beside the reader, so the server hears from capture while the outbox holds the reader back.
func (f *follower) sendStatusUpdates(ctx context.Context) error {
	for {
		position := f.writer.getAcknowledgedPosition()
		if err := pglogrepl.SendStandbyStatusUpdate(ctx, f.connection, pglogrepl.StandbyStatusUpdate{
			WALWritePosition: position, WALFlushPosition: position, WALApplyPosition: position, ReplyRequested: true,
		}); err != nil {
			return err
		}
		if err := wait.Sleep(ctx, statusInterval); err != nil {
			return err
		}
	}
}

// completeInitialLoad waits until the saved state is one that the source had.
func (f *follower) completeInitialLoad(ctx context.Context, snapshotPosition pglogrepl.LSN) error {
	for f.writer.getAcknowledgedPosition() < snapshotPosition {
		if err := wait.Sleep(ctx, statusInterval); err != nil {
			return err
		}
	}
	if f.isLoadComplete {
		return nil
	}
	isClosed, err := f.isClusterClosed(ctx)
	if err == nil && isClosed && f.OpenCluster {
		ctx, cancel := context.WithTimeout(ctx, f.CallTimeout)
		defer cancel()
		_, err = f.Client.OpenCluster(ctx)
	}
	if err != nil {
		return err
	}
	if f.isLoadComplete = true; isClosed && !f.OpenCluster {
		f.Logger.Info("the initial copy is complete; run \"genpin open\" once every other load is")
	} else {
		f.Logger.Info("the initial copy is complete, and the cluster is open")
	}
	return nil
}

func (f *follower) receiveMessages(ctx context.Context) error {
	for {
		if err := f.connection.Conn().SetReadDeadline(time.Now().Add(receiveTimeout)); err != nil {
			return err
		}
		message, err := f.connection.Frontend().Receive()
		if err != nil {
			return err
		}
		switch message := message.(type) {
		case *pgproto3.CopyData:
			err = f.handleCopyData(ctx, message.Data)
		case *pgproto3.ErrorResponse:
			err = pgconn.ErrorResponseToPgError(message)
		case *pgproto3.CopyDone, *pgproto3.CommandComplete:
			err = fmt.Errorf("%w: the source is shutting down", errTransient)
		}
		if err != nil {
			return err
		}
	}
}

func (f *follower) handleCopyData(ctx context.Context, data []byte) error {
	switch data[0] {
	case pglogrepl.XLogDataByteID:
		record, err := pglogrepl.ParseXLogData(data[1:])
		if err != nil {
			return err
		}
		return f.handleMessage(ctx, record.WALData)
	case pglogrepl.PrimaryKeepaliveMessageByteID:
		keepalive, err := pglogrepl.ParsePrimaryKeepaliveMessage(data[1:])
		if err != nil {
			return err
		}
		return f.recordProgress(ctx, keepalive.ServerWALEnd)
	}
	return nil
}

// recordProgress saves position, before which the server has sent every commit, unless a transaction is incomplete.
func (f *follower) recordProgress(ctx context.Context, position pglogrepl.LSN) error {
	saved := &f.writer.checkpoint
	isHeartbeatDue := time.Since(f.heartbeatTime) >= heartbeatInterval
	if isHeartbeatDue {
		if err := f.checkTables(ctx); err != nil {
			return err
		}
		f.heartbeatTime = time.Now()
	}
	isProgressDue := position > saved.position && time.Since(f.progressTime) >= idleProgressInterval
	if f.begin != nil || !isHeartbeatDue && !isProgressDue {
		return nil
	}
	saved.position, f.progressTime = max(saved.position, position), time.Now()
	return f.writer.submit(ctx)
}
