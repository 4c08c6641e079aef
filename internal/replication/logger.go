package replication

import (
	"context"
	"log/slog"

	"go.etcd.io/raft/v3"
)

// raftLogger writes Raft's messages at debug level, and drops its per-message debug output.
type raftLogger struct {
	*raft.DefaultLogger
	isEnabled bool
}

func newRaftLogger(logger *slog.Logger) raft.Logger {
	return raftLogger{
		DefaultLogger: &raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)},
		isEnabled:     logger.Enabled(context.Background(), slog.LevelDebug),
	}
}

// Infof skips the formatting when the output would be dropped.
func (l raftLogger) Infof(format string, arguments ...any) {
	if l.isEnabled {
		l.DefaultLogger.Infof(format, arguments...)
	}
}
