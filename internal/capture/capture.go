// Package capture follows a PostgreSQL database through logical replication and appends its changes to a stream.
//
// Invariants:
//   - After each of the stream's transactions, its items are what the mapping gives for one commit of the source.
//     All state is in the checkpoint that is saved with the transaction, and in the replication slot.
//   - The checkpoint has a version of each table's catalog rows. A commit is saved only after a probe that saw the
//     commit has found the same versions, so nothing that the slot leaves out can precede it.
//   - What the slot cannot deliver is copied. A copy is one transaction, together with the slot's changes to the other
//     tables up to the copy's snapshot. An interrupted copy publishes nothing. It is continued, or its cause is found again.
//   - The slot is confirmed only up to an acknowledged checkpoint, on a server that has the last saved commit. So a
//     slot beyond every checkpoint may be another consumer's, and is never read or dropped. A slot that capture has
//     confirmed beyond the last saved commit, and beyond every position in an abandoned history, means the same history.
package capture

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/capture/mapping"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 5 * time.Second
	// blockedPauseFactor times the duration of a copy that the source has blocked is the pause before the next one.
	blockedPauseFactor = 3
	// flushTimeout bounds the wait for submitted transactions after an error.
	flushTimeout = 30 * time.Second
	// heartbeatInterval spaces the reports of the status, which also keep a staged transaction from expiring.
	heartbeatInterval = time.Second
	// omissionLogInterval spaces the warnings about omitted values.
	omissionLogInterval = 10 * time.Second
)

// Options configures Run.
type Options struct {
	// SourceURL is a PostgreSQL connection string. It is never logged.
	SourceURL string
	Mapping   *mapping.File
	Client    *client.Client
	Logger    *slog.Logger
	// CallTimeout bounds a short call to the cluster. Capture reconnects after it.
	CallTimeout time.Duration

	// The following switches are off by default; journal/change-capture.md has the reasons.

	// OpenCluster saves running "genpin open" after the initial copy. It would publish the partial load of any
	// other producer, so turn it on only if this capture is the last to finish.
	OpenCluster bool
	// ReplaceExistingItems lets a copy delete items that fit the mapping's ids, but that the stream may not have saved.
	// They may be another producer's, so turn it on only for items of a deleted stream or of an earlier load.
	ReplaceExistingItems bool
}

// capture is the state that outlives a connection to the source.
type capture struct {
	Options
	sourceConfig sourceConfig
	// lastSource describes the server of the latest attempt, or is nil. Its connection may be closed.
	lastSource *source
	// hasSeenSeveralServers keeps the checks of a list in force when a host name is down to one address.
	hasSeenSeveralServers bool
	// requiresWritableServer is true from a refusal of several primaries that pass checkTimeline until a server is selected.
	requiresWritableServer bool
	// refusedPrimaries has the servers of each refusal, by its text, until the saved timeline is read.
	refusedPrimaries map[string][]*source
	// selection is nil with a single server, and once the selection is final.
	selection *provisionalSelection
	// writer is opened once, so that a capture that was fenced does not fence its successor. writerOpened is then closed.
	writer       *writer
	writerOpened chan struct{}
	schema       *genpinv1.Schema
	status       atomic.Value

	// gap and copyCauses hold what the slot has shown to need a copy of all tables, or of one.
	gap        string
	copyCauses map[*mapping.Table]string
	// filteredTables have had a partition filter, which the stream's saved state does not record yet.
	filteredTables map[*mapping.Table]*sourceTable
	// publishedTables are those that this process has seen in the publication.
	publishedTables map[publishedTable]bool
	// hasCaughtUp is true once the stream has had a state of the source from after the start of this process.
	hasCaughtUp bool
	// isCopyDiscarded is true if the last attempt failed in a way that continuing its copy would not overcome.
	isCopyDiscarded bool
	// hasInterruptedRead is true from a transient failure in reading a copy's rows until a copy is saved. The cause may
	// be tcp_user_timeout on a throttled connection, which would then end every attempt.
	hasInterruptedRead bool
	// hasContendedLeaves is true from a deadlock, or a rewrite between a copy's snapshot and its locks, until a copy is saved.
	hasContendedLeaves bool
	// copyStartTime is set if the last attempt began a copy.
	copyStartTime time.Time
	// blockedStatus is the last cause of a stop that was logged.
	blockedStatus string
	// isLoadComplete is true once the end of the initial copy has been reported.
	isLoadComplete bool

	omissionCount atomic.Int64
	omissionLog   rate.Sometimes
}

type publishedTable struct {
	database databaseID
	oid      uint32
}

// Run captures changes until ctx ends, when it returns nil, or until it is fenced. It also returns an error if it
// cannot reflect the source as that is at the start. Once it has caught up, it waits for a correction instead.
func Run(ctx context.Context, options Options) error {
	c := &capture{
		Options: options, writerOpened: make(chan struct{}), copyCauses: map[*mapping.Table]string{},
		publishedTables: map[publishedTable]bool{}, omissionLog: rate.Sometimes{Interval: omissionLogInterval},
		refusedPrimaries: map[string][]*source{}, filteredTables: map[*mapping.Table]*sourceTable{},
	}
	c.setStatus("starting")
	var err error
	if c.sourceConfig, err = parseSourceURL(options.SourceURL); err != nil {
		return err
	}
	err = c.runUntilFailure(ctx)
	for apierror.GetReason(err) == apierror.StreamFenced && c.writer != nil && c.writer.reopenAfterExpiry(ctx) == nil {
		c.Logger.Warn("starting a staged transaction again, which the outbox has discarded because it was idle for too long")
		err = c.runUntilFailure(ctx)
	}
	if c.writer != nil {
		defer func() { c.writer.producer.Close() }()
	}
	if ctx.Err() != nil {
		return nil
	}
	return c.reportFailure(ctx, err)
}

func (c *capture) runUntilFailure(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var heartbeats sync.WaitGroup
	heartbeats.Go(func() { cancel(c.sendHeartbeats(ctx)) })
	cancel(c.runAttempts(ctx))
	heartbeats.Wait()
	return context.Cause(ctx)
}

func (c *capture) runAttempts(ctx context.Context) error {
	retryDelay := minRetryDelay
	for ctx.Err() == nil {
		startTime := time.Now()
		c.copyStartTime = time.Time{}
		err := c.runAttempt(ctx)
		if time.Since(startTime) > maxRetryDelay {
			retryDelay = minRetryDelay
		}
		copyNeeded, isCopyNeeded := errors.AsType[*copyNeededError](err)
		c.isCopyDiscarded = isCopyNeeded || !isTransient(err)
		delay := retryDelay
		switch {
		case ctx.Err() != nil:
			continue
		case err == nil || errors.Is(err, errCatalogChanged):
			retryDelay = minRetryDelay
			continue
		case isCopyNeeded && copyNeeded.table == nil:
			c.gap = copyNeeded.Error()
			continue
		case isCopyNeeded:
			c.copyCauses[copyNeeded.table.Table] = copyNeeded.Error()
			continue
		case isTransient(err):
			c.setStatus("reconnecting: " + err.Error())
			c.Logger.Warn("reconnecting", "delay", delay, "error", err)
		case !c.hasCaughtUp || apierror.GetReason(err) == apierror.StreamFenced:
			return err
		default:
			c.reportBlocked(err)
			if !c.copyStartTime.IsZero() {
				delay = max(delay, blockedPauseFactor*time.Since(c.copyStartTime))
			}
		}
		_ = wait.Sleep(ctx, delay) // The loop checks ctx.
		retryDelay = min(2*retryDelay, maxRetryDelay)
	}
	return ctx.Err()
}

// reportBlocked logs each cause once.
func (c *capture) reportBlocked(cause error) {
	status := "stopped: " + cause.Error()
	if c.blockedStatus != status {
		c.Logger.Error("capture has stopped, and continues when the source is corrected", "cause", cause)
	}
	c.blockedStatus = status
	c.setStatus(status)
}

func (c *capture) setStatus(text string) { c.status.Store(text) }

func (c *capture) openWriter(ctx context.Context) error {
	opened, err := openWriter(ctx, c.Client, c.Logger, c.Mapping.Name)
	if err != nil {
		return fmt.Errorf("open stream %q: %w", c.Mapping.Name, err)
	}
	c.writer = opened
	close(c.writerOpened)
	return nil
}

// sendHeartbeats returns when ctx ends or the producer has failed.
func (c *capture) sendHeartbeats(ctx context.Context) error {
	select {
	case <-c.writerOpened:
	case <-ctx.Done():
		return ctx.Err()
	}
	for {
		if err := c.writer.reportStatus(ctx, c.status.Load().(string)); err != nil {
			return err
		}
		if err := wait.Sleep(ctx, heartbeatInterval); err != nil {
			return err
		}
	}
}

// reportFailure leaves cause as the stream's status. If the stream has no items, it removes the stream and the slot
// instead, so that the cluster does not count as stale and the source keeps no WAL.
func (c *capture) reportFailure(ctx context.Context, cause error) error {
	if apierror.GetReason(cause) == apierror.StreamFenced {
		return fmt.Errorf("another capture named %q has started, or the stream was deleted: %w", c.Mapping.Name, cause)
	}
	if c.writer == nil {
		return cause
	}
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	// reset fails if a successor, which now owns the slot, has fenced this capture.
	if c.writer.reportStatus(ctx, "stopped: "+cause.Error()) != nil || c.writer.reset(ctx) != nil || c.writer.checkpoint.manifest.hasItems() {
		return cause
	}
	return errors.Join(cause, c.removeStream(ctx))
}

func (c *capture) removeStream(ctx context.Context) error {
	source, err := c.connectPrimary(ctx)
	if err != nil {
		return err
	}
	defer source.connection.Close(ctx)
	if err := source.dropOwnedSlot(ctx, c.Mapping.Name, c.writer.checkpoint); err != nil {
		return err
	}
	return c.Client.DeleteStream(ctx, c.Mapping.Name)
}

func (c *capture) logOmission(cause error) {
	count := c.omissionCount.Add(1)
	c.omissionLog.Do(func() { c.Logger.Warn("omitted an invalid value", "total_count", count, "cause", cause) })
}
