package replication

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/internal/wal"
)

const (
	// reopenTicks separates a storage failure from the next attempt to open the log.
	reopenTicks = 40
	// A log is replaced after maxReadFailures failed reads, each within readFailureWindow of the previous one.
	maxReadFailures   = 3
	readFailureWindow = time.Minute
	probeFileSuffix   = ".probe"
)

// isStorageFailure reports whether err comes from a full or failing disk, which may work again later.
func isStorageFailure(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return slices.Contains([]syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EIO, syscall.EROFS}, errno)
}

// readFailureCounter tells an unreadable sector from a transient error.
type readFailureCounter struct {
	count    int
	lastTime time.Time
}

// recordError reports whether err is a read error that has persisted on a disk that works otherwise. Each failure is
// followed by its own call of isWritable, because an outage of the whole disk can end between a read and that call.
func (c *readFailureCounter) recordError(err error, now time.Time, isWritable func() bool) (isPersistent bool) {
	if failure, _ := errors.AsType[*fs.PathError](err); failure == nil || failure.Op != "read" || !errors.Is(failure.Err, syscall.EIO) {
		return false
	}
	if !isWritable() {
		c.count = 0
		return false
	}
	if now.Sub(c.lastTime) > readFailureWindow {
		c.count = 0
	}
	c.count++
	c.lastTime = now
	return c.count >= maxReadFailures
}

// isDiskWritable is false during the outage of a whole disk. Members may share that outage, so it must not cost them their logs.
func isDiskWritable(config diskConfig) bool {
	path := config.directory + probeFileSuffix
	return wal.WriteFile(config.fs, path, nil) == nil && config.fs.Remove(path) == nil
}

// waitToReopen reports err in the status, and impairs the host, until the log has been opened again.
func (g *Group) waitToReopen(ctx context.Context, err error) {
	if previous := g.storageFailure.Swap(&err); previous == nil {
		g.host.failedGroupCount.Add(1)
		g.logger.Error("the disk has failed; retrying", "error", err)
	}
	_ = wait.Sleep(ctx, reopenTicks*g.host.getTickInterval())
}

func (g *Group) clearStorageFailure() {
	if g.storageFailure.Swap(nil) != nil {
		g.host.failedGroupCount.Add(-1)
		g.logger.Info("the log is open again")
	}
}
