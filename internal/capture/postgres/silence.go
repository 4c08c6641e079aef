package postgres

import (
	"context"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/bilmora/genpin/internal/wait"

	"github.com/bilmora/genpin/internal/capture"
)

// silenceWatchdog reads a connection to the source, and closes it if awaited data does not come. A statement may
// wait for a lock or a transaction for any time, so silence counts only while its backend is not working.
type silenceWatchdog struct {
	reader  io.Reader
	timeout time.Duration
	// socket is nil during the handshake, which has its own timeout.
	socket net.Conn
	// isBackendWorking is nil until the server is identified.
	isBackendWorking func(context.Context) bool
}

func (w *silenceWatchdog) Read(buffer []byte) (int, error) {
	if w.socket == nil {
		return w.reader.Read(buffer)
	}
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	copied := *w
	timer := time.AfterFunc(w.timeout, func() {
		if copied.waitForSilence(ctx) {
			cancel(fmt.Errorf("%w: a connection to the source has been silent for %s", capture.ErrTransient, copied.timeout))
			copied.socket.Close()
		}
	})
	defer timer.Stop()
	count, err := w.reader.Read(buffer)
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return count, err
}

// waitForSilence returns true once the backend is not working, or false when ctx ends.
func (w *silenceWatchdog) waitForSilence(ctx context.Context) bool {
	for w.isBackendWorking != nil && w.isBackendWorking(ctx) && wait.Sleep(ctx, w.timeout) == nil {
		continue
	}
	return ctx.Err() == nil
}

// newBackendCheck returns a function that reports, through a new connection, whether the server of s has a process
// with processID that is not waiting for its client. Without access to pg_stat_activity, it detects only a wait for a
// lock or a transaction.
func (s *source) newBackendCheck(processID uint32) func(context.Context) bool {
	return func(ctx context.Context) (isWorking bool) {
		ctx, cancel := context.WithTimeout(ctx, receiveTimeout)
		defer cancel()
		other, err := connectSource(ctx, s.config)
		if err != nil {
			return false
		}
		defer other.connection.Close(ctx)
		err = other.connection.QueryRow(ctx, "SELECT wait_event_type IS DISTINCT FROM 'Client' FROM pg_stat_activity WHERE pid = $1", processID).Scan(&isWorking)
		if hasCodePrefix(err, insufficientPrivilegeCodes) {
			err = other.connection.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_locks WHERE pid = $1 AND NOT granted)", processID).Scan(&isWorking)
		}
		return err == nil && isWorking && other.serverStart == s.serverStart
	}
}
