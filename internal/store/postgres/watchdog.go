package postgres

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const (
	// The writer's connection is closed after maxSilentIntervals in a row without a sign of progress.
	watchdogInterval   = 2 * time.Second
	maxSilentIntervals = 4
	// A large write is split, so that its progress can be seen.
	maxWriteBytes = 64 << 10

	selectIsWorking = `
		SELECT EXISTS (SELECT FROM pg_stat_activity
		               WHERE pid = $1 AND pid <> pg_backend_pid() AND usename = session_user AND wait_event_type IS DISTINCT FROM 'Client')`
)

var errSilentConnection = errors.New("the connection to the database is silent, and the server is not working on its statement")

// watchedSocket records that bytes have moved.
type watchedSocket struct {
	net.Conn
	hasMovedBytes atomic.Bool
}

func newWatchingDialer(dial pgconn.DialFunc) pgconn.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &watchedSocket{Conn: connection}, nil
	}
}

func (s *watchedSocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	s.hasMovedBytes.Store(true)
	return count, err
}

func (s *watchedSocket) Write(data []byte) (total int, err error) {
	for part := range slices.Chunk(data, maxWriteBytes) {
		count, err := s.Conn.Write(part)
		s.hasMovedBytes.Store(true)
		if total += count; err != nil {
			return total, err
		}
	}
	return total, nil
}

// runTransaction runs a short transaction of the writer on a shared connection.
func (b *Backend) runTransaction(ctx context.Context, run func(pgx.Tx) error) error {
	connection, err := b.acquireConnection(ctx, b.database.writers)
	if err != nil {
		return err
	}
	defer connection.Release()
	return b.runWatchedTransaction(ctx, connection.Conn(), run)
}

// runWatchedTransaction runs a transaction that may take any time while bytes move or the server works on it.
func (b *Backend) runWatchedTransaction(ctx context.Context, connection *pgx.Conn, run func(pgx.Tx) error) error {
	session := connection.PgConn()
	socket := session.Conn()
	if encrypted, isTLS := socket.(*tls.Conn); isTLS {
		socket = encrypted.NetConn()
	}
	watchContext, stopWatching := context.WithCancelCause(ctx)
	defer stopWatching(nil)
	processID := session.PID()
	defer time.AfterFunc(watchdogInterval, func() {
		if b.waitForSilence(watchContext, socket.(*watchedSocket), processID) {
			stopWatching(errSilentConnection)
			socket.Close()
		}
	}).Stop()
	err := pgx.BeginFunc(ctx, connection, run)
	if err != nil && errors.Is(context.Cause(watchContext), errSilentConnection) {
		return fmt.Errorf("%w: %w", errSilentConnection, err)
	}
	return err
}

// waitForSilence returns false if ctx ends first.
func (b *Backend) waitForSilence(ctx context.Context, socket *watchedSocket, processID uint32) bool {
	ticker := time.NewTicker(watchdogInterval)
	defer ticker.Stop()
	for silentCount := 0; silentCount < maxSilentIntervals; silentCount++ {
		select {
		case <-ctx.Done():
			return false
		case <-ticker.C:
		}
		if socket.hasMovedBytes.Swap(false) || b.isReadingChunk.Load() || b.isSessionWorking(ctx, processID) {
			silentCount = -1
		}
	}
	return ctx.Err() == nil
}

// isSessionWorking asks over another connection whether the session exists and is not waiting for its client.
func (b *Backend) isSessionWorking(ctx context.Context, processID uint32) (isWorking bool) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	return b.database.readers.QueryRow(ctx, selectIsWorking, processID).Scan(&isWorking) == nil && isWorking
}
