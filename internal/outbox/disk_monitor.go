package outbox

import (
	"context"
	"errors"
	"math"
	"os"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/replication"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// The ballast file holds space that is released when the disk is full, because opening and trimming a log must first write.
	ballastFileName = "ballast"
	maxBallastBytes = 16 << 20

	// A log is trimmed to a snapshot and in whole segments, so it retains up to two segments that nobody needs. Those of
	// all logs together take at most a quarter of the disk, and otherwise the larger of untrimmableBytes and a 32nd of it.
	untrimmableBytes = 768 << 20
	minSegmentBytes  = 256 << 10
	maxSegmentBytes  = 64 << 20
)

// computeSegmentBytes returns the size of a log segment, and of the entries between two snapshots. diskBytes is 0 if unknown.
func computeSegmentBytes(diskBytes uint64, groupCount int) int {
	budget := max(untrimmableBytes, diskBytes/32)
	if diskBytes > 0 {
		budget = min(budget, diskBytes/4)
	}
	return int(min(max(budget/uint64(2*groupCount), minSegmentBytes), maxSegmentBytes))
}

// diskMonitor makes a node whose disk is nearly full hand over its leaderships, fail its health check, and refuse
// the appends that still reach it as a leader. It follows the partitions through the first half of its reserve. The
// second half lets cuts and trimming go on.
type diskMonitor struct {
	node       *node.Node
	host       *replication.Host
	failure    atomic.Pointer[apierror.Error]
	totalBytes atomic.Uint64
	// spareBytes is the free space above the reserve, at least 1, or 0 if that is unknown.
	spareBytes atomic.Int64
	// hasBallast is true once this process has tried to allocate the ballast, and until it removes it.
	hasBallast bool
}

func (m *diskMonitor) run(ctx context.Context) error {
	return wait.Repeat(ctx, m.node.Logger, maintenanceInterval, "cannot manage the free disk space", m.readUsage)
}

// checkOwnSpace returns DISK_FULL while this node's disk is nearly full.
func (m *diskMonitor) checkOwnSpace() error {
	if failure := m.failure.Load(); failure != nil {
		return failure
	}
	return nil
}

// checkSpace is checkOwnSpace, and also returns DISK_FULL while every majority of the set includes a nearly full disk.
func (m *diskMonitor) checkSpace() error {
	if err := m.checkOwnSpace(); err != nil {
		return err
	}
	if peers := m.host.ListLowSpacePeers(); peers != nil {
		return apierror.New(apierror.DiskFull, "the disks of %s are nearly full, and %s has no majority without them", strings.Join(peers, " and "), m.node.Name)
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
	m.totalBytes.Store(usage.TotalBytes)
	var failure *apierror.Error
	level := replication.SpaceSufficient
	reserve := min(limits.MinFreeDiskBytes, usage.TotalBytes/10)
	m.spareBytes.Store(max(int64(min(usage.AvailBytes, math.MaxInt64))-int64(reserve), 1))
	if usage.AvailBytes < reserve {
		level = replication.SpaceLow
		failure = apierror.New(apierror.DiskFull, "the disk of %s has %d free bytes, and appends need %d", m.node.Name, usage.AvailBytes, reserve)
	}
	if usage.AvailBytes < reserve/2 {
		level = replication.SpaceExhausted
	}
	if previous := m.failure.Swap(failure); previous == nil && failure != nil {
		m.node.Logger.Error("the disk is nearly full", "directory", m.node.Directory, "free_bytes", usage.AvailBytes, "reserve_bytes", reserve)
	}
	m.host.SetDiskSpace(level)
	return m.updateBallast(usage.AvailBytes, reserve)
}

func (m *diskMonitor) updateBallast(availableBytes, reserve uint64) error {
	path, size := m.node.FS.PathJoin(m.node.Directory, ballastFileName), min(maxBallastBytes, reserve/4)
	switch {
	case availableBytes < size:
		m.hasBallast = false
		if err := m.node.FS.Remove(path); !errors.Is(err, os.ErrNotExist) {
			return err
		}
	case availableBytes >= reserve+size && !m.hasBallast && size > 0:
		m.hasBallast = true
		file, err := m.node.FS.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		return errors.Join(file.Preallocate(0, int64(size)), file.Close())
	}
	return nil
}
