package outbox

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/replication"
)

// diskMonitor makes a node whose disk is nearly full hand over its leaderships, fail its health check, and refuse
// the appends that still reach it as a leader. The reserve lets cuts and trimming go on.
type diskMonitor struct {
	node    *node.Node
	host    *replication.Host
	failure atomic.Pointer[apierror.Error]
}

func (m *diskMonitor) run(ctx context.Context) error {
	return repeatTask(ctx, m.node.Logger, maintenanceInterval, "cannot read the free disk space", m.readUsage)
}

// checkSpace returns DISK_FULL while the disk is nearly full.
func (m *diskMonitor) checkSpace() error {
	if failure := m.failure.Load(); failure != nil {
		return failure
	}
	return nil
}

// describeFailure returns OutboxStatus.disk_error. Unlike errors and health checks, it reveals the directory.
func (m *diskMonitor) describeFailure() string {
	if failure := m.failure.Load(); failure != nil {
		return failure.Message + "; its data directory is " + m.node.Directory
	}
	return ""
}

func (m *diskMonitor) readUsage() error {
	usage, err := m.node.FS.GetDiskUsage(m.node.Directory)
	if errors.Is(err, vfs.ErrUnsupported) {
		return nil
	}
	if err != nil {
		return err
	}
	var failure *apierror.Error
	reserve := min(limits.MinFreeDiskBytes, usage.TotalBytes/10)
	if usage.AvailBytes < reserve {
		failure = apierror.New(apierror.DiskFull, "the disk of %s has %d free bytes, and appends need %d", m.node.Name, usage.AvailBytes, reserve)
	}
	if previous := m.failure.Swap(failure); previous == nil && failure != nil {
		m.node.Logger.Error("the disk is nearly full", "directory", m.node.Directory, "free_bytes", usage.AvailBytes, "reserve_bytes", reserve)
	}
	m.host.SetImpaired(failure != nil)
	m.node.SetImpairment(m.checkSpace())
	return nil
}
