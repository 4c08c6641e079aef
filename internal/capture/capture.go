// Package capture appends the changes of an external source to a stream. It has what every kind of source needs:
// the stream's producer, retries, status reports, schema extensions, and the removal of the items that a copy no
// longer has. A Source, such as that of package postgres, reads the changes and defines the checkpoint.
//
// Invariants:
//   - After each of the stream's transactions, its items are what the mapping gives for one state of the source.
//   - Capture has no local state. The checkpoint that is saved with a transaction says where the source continues.
//   - A process opens the stream once, so a process that was fenced never fences its successor.
package capture

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/capture/mapping"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	minRetryDelay = 100 * time.Millisecond
	// maxRetryDelay is far below the lag at which reads fail, so that a retry adds little to a failover.
	maxRetryDelay = 400 * time.Millisecond
	// maxCopyRetryDelay applies after an attempt that has begun a copy, which loads the source.
	maxCopyRetryDelay = 5 * time.Second
	// blockedPauseFactor times the duration of a copy that the source has blocked is the pause before the next one.
	blockedPauseFactor = 3
	// After retryLogCount consecutive failures, one is logged in each retryLogInterval.
	retryLogCount    = 5
	retryLogInterval = 5 * time.Second
	// flushTimeout bounds the wait for submitted transactions after an error.
	flushTimeout = 30 * time.Second
	// heartbeatInterval spaces the reports of the status, which also keep a staged transaction from expiring.
	heartbeatInterval = time.Second
)

// Options configures Run.
type Options struct {
	Mapping *mapping.File
	Client  *client.Client
	Logger  *slog.Logger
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

// Source is a system whose changes are captured. Run calls its methods from one goroutine.
type Source interface {
	// RunAttempt connects to the source and writes its changes to sink, from the stream's checkpoint on. It opens
	// the stream only after it has checked the source, because that fences a running capture. A nil result asks for
	// another attempt at once.
	RunAttempt(ctx context.Context, sink *Sink) error
	// IsTransient reports whether another attempt can overcome err without a correction of the source.
	IsTransient(err error) bool
	// ReleaseIfEmpty is called before capture exits with an error. If the stream's checkpoint says that it has no
	// items, it removes what the source keeps for the stream, and returns true.
	ReleaseIfEmpty(ctx context.Context, sink *Sink) (bool, error)
}

// SchemaFollower is a Source whose events depend on the cluster's schema.
type SchemaFollower interface {
	// DiscardOutdatedSchema reports whether the schema has changed, so that another attempt may give other events.
	DiscardOutdatedSchema(ctx context.Context, sink *Sink) bool
}

// runner repeats the attempts of a source.
type runner struct {
	*Sink
	source Source
	// blockedStatus is the last cause of a stop that was logged.
	blockedStatus string
}

// Run captures changes until ctx ends, when it returns nil, or until it is fenced. It also returns an error if it
// cannot reflect the source as that is at the start. Once it has caught up, it waits for a correction instead.
func Run(ctx context.Context, source Source, options Options) error {
	r := &runner{Sink: newSink(options), source: source}
	err := r.runUntilFailure(ctx)
	for r.writer != nil && r.reopenStream(ctx, err) {
		err = r.runUntilFailure(ctx)
	}
	if r.writer != nil {
		defer func() { r.writer.producer.Close() }()
	}
	if ctx.Err() != nil {
		return nil
	}
	return r.reportFailure(ctx, err)
}

// reopenStream reports whether capture continues after cause has ended its producer.
func (r *runner) reopenStream(ctx context.Context, cause error) bool {
	follower, isFollower := r.source.(SchemaFollower)
	switch {
	case isFenced(cause) && r.writer.reopenAfterExpiry(ctx) == nil:
		r.Logger.Warn("starting a staged transaction again, which the outbox has discarded after its idle timeout")
		return true
	case isFollower && apierror.GetReason(cause) == apierror.InvalidArgument && follower.DiscardOutdatedSchema(ctx, r.Sink):
		r.Logger.Warn("converting the records again, because the schema has changed", "refusal", cause)
		return r.writer.replaceProducer(ctx) == nil
	}
	return false
}

func isFenced(err error) bool { return apierror.GetReason(err) == apierror.StreamFenced }

func (r *runner) runUntilFailure(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var heartbeats sync.WaitGroup
	heartbeats.Go(func() { cancel(r.sendHeartbeats(ctx)) })
	cancel(r.runAttempts(ctx))
	heartbeats.Wait()
	return context.Cause(ctx)
}

// retrySequence is the state of consecutive failures.
type retrySequence struct {
	delay time.Duration
	log   *rate.Sometimes
}

func newRetrySequence() retrySequence {
	return retrySequence{delay: minRetryDelay, log: &rate.Sometimes{First: retryLogCount, Interval: retryLogInterval}}
}

func (r *runner) runAttempts(ctx context.Context) error {
	retries := newRetrySequence()
	for ctx.Err() == nil {
		r.copyStartTime = time.Time{}
		progressCount := r.progressCount
		err := r.source.RunAttempt(ctx, r.Sink)
		if err == nil || r.progressCount > progressCount {
			retries = newRetrySequence()
			r.blockedStatus = ""
		}
		hasBegunCopy := !r.copyStartTime.IsZero()
		delay := retries.delay
		if !hasBegunCopy {
			delay = min(delay, maxRetryDelay)
		}
		switch {
		case err == nil || ctx.Err() != nil:
			continue
		case r.source.IsTransient(err):
			r.SetStatus("reconnecting: " + err.Error())
			retries.log.Do(func() { r.Logger.Warn("reconnecting", "delay", delay, "error", err) })
		case r.progressCount == 0 || isFenced(err):
			return err
		default:
			r.reportBlocked(err)
			if hasBegunCopy {
				delay = max(delay, blockedPauseFactor*time.Since(r.copyStartTime))
			}
		}
		_ = wait.Sleep(ctx, delay) // The loop checks ctx.
		retries.delay = min(2*delay, maxCopyRetryDelay)
	}
	return ctx.Err()
}

// reportBlocked logs each cause once.
func (r *runner) reportBlocked(cause error) {
	status := "stopped: " + cause.Error()
	if r.blockedStatus != status {
		r.Logger.Error("capture has stopped, and continues when the source is corrected", "cause", cause)
	}
	r.blockedStatus = status
	r.SetStatus(status)
}

// sendHeartbeats returns when ctx ends or the producer has failed.
func (r *runner) sendHeartbeats(ctx context.Context) error {
	select {
	case <-r.writerOpened:
	case <-ctx.Done():
		return ctx.Err()
	}
	for {
		if err := r.writer.reportStatus(ctx, r.status.Load().(string)); err != nil {
			return err
		}
		if err := wait.Sleep(ctx, heartbeatInterval); err != nil {
			return err
		}
	}
}

// reportFailure leaves cause as the stream's status. If the stream has no items, it removes the stream instead, so
// that the cluster does not count as stale and the source keeps no log for it.
func (r *runner) reportFailure(ctx context.Context, cause error) error {
	if isFenced(cause) {
		return fmt.Errorf("another capture named %q has started, or the stream was deleted: %w", r.Mapping.Name, cause)
	}
	if r.writer == nil {
		return cause
	}
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	// A producer whose transaction was refused sends nothing more. The flush saves what preceded any other cause.
	if r.writer.Flush(ctx) != nil && r.writer.replaceProducer(ctx) != nil {
		return cause
	}
	// Both calls fail if a successor has fenced this capture.
	if r.writer.reportStatus(ctx, "stopped: "+cause.Error()) != nil || r.writer.Reset(ctx) != nil {
		return cause
	}
	isReleased, err := r.source.ReleaseIfEmpty(ctx, r.Sink)
	if isReleased {
		err = r.Client.DeleteStream(ctx, r.Mapping.Name)
	}
	return errors.Join(cause, err)
}
