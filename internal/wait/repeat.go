package wait

import (
	"context"
	"log/slog"
	"time"
)

// Repeat calls task now and after every interval until ctx ends, and then returns nil. It logs an error of task with
// description, unless the previous call has returned the same.
func Repeat(ctx context.Context, logger *slog.Logger, interval time.Duration, description string, task func() error) error {
	for lastMessage := ""; ctx.Err() == nil; _ = SleepAligned(ctx, interval) {
		if err := task(); err == nil {
			lastMessage = ""
		} else if ctx.Err() == nil && err.Error() != lastMessage {
			lastMessage = err.Error()
			logger.Warn(description, "error", err)
		}
	}
	return nil
}
