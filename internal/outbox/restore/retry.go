package restore

import (
	"context"
	"errors"
	"time"

	"github.com/bilmora/genpin/internal/archive"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// The delay before a repetition doubles from minRetryDelay to maxRetryDelay.
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 10 * time.Second
	// Attempt n is cancelled after n times idleTimeout without progress. Buffers can hide the progress of a slow
	// upload.
	idleTimeout = 30 * time.Second
)

// retryOperation calls operation, which must be idempotent, until it succeeds, finds damage or is refused, or until
// the delays exceed RetryTimeout. The attempts themselves do not count, because one may copy a large backup.
func (o *Options) retryOperation(ctx context.Context, operation func(context.Context) error) error {
	delay := minRetryDelay
	var totalDelay time.Duration
	for attempt := 1; ; attempt++ {
		err := backup.RunWithIdleTimeout(ctx, time.Duration(attempt)*idleTimeout, operation)
		totalDelay += delay
		if err == nil || !isTransient(err) || ctx.Err() != nil || totalDelay > o.RetryTimeout {
			return err
		}
		o.Logger.Warn("backup_url has failed; retrying", "delay", delay, "error", err)
		if err := wait.Sleep(ctx, delay); err != nil {
			return err
		}
		delay = min(2*delay, maxRetryDelay)
	}
}

// retryRead is retryOperation for an operation with a result.
func retryRead[Result any](
	ctx context.Context, options *Options, read func(context.Context) (Result, error),
) (Result, error) {
	var result Result
	err := options.retryOperation(ctx, func(ctx context.Context) (err error) {
		result, err = read(ctx)
		return err
	})
	return result, err
}

func isTransient(err error) bool {
	_, isDamagedBackup := errors.AsType[*damageError](err)
	isUnreadable := isDamagedBackup || errors.Is(err, archive.ErrDamaged) || errors.Is(err, errors.ErrUnsupported)
	return !isUnreadable && !backup.IsPermanent(err)
}
