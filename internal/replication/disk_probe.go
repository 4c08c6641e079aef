package replication

import (
	"context"
	"sync/atomic"

	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/internal/wal"
)

const (
	// probeFileName is no valid group name.
	probeFileName = "disk.probe"
	// probeIdleTicks pass without a write of any group before each probe.
	probeIdleTicks = 80
)

// diskProbe writes a file while the groups are idle, because only a running write shows that the disk is stalled.
type diskProbe struct {
	requested chan struct{}
	isRunning atomic.Bool

	// The other fields belong to the ticker.
	// elapsedTicks counts since the last write of a group, or the start of the last probe.
	elapsedTicks uint64
	writeCount   uint64
}

// advanceTick takes the total number of the groups' completed writes, and returns the probe's getStalledWriteTicks.
func (p *diskProbe) advanceTick(writeCount uint64) (stalledTicks uint64) {
	p.elapsedTicks++
	switch {
	case writeCount != p.writeCount:
		p.writeCount, p.elapsedTicks = writeCount, 0
	case p.isRunning.Load() && p.elapsedTicks > stalledWriteTicks:
		return p.elapsedTicks
	case p.elapsedTicks >= probeIdleTicks:
		p.elapsedTicks = 0
		p.isRunning.Store(true)
		wait.Notify(p.requested)
	}
	return 0
}

// runProbes returns nil when ctx ends.
func (h *Host) runProbes(ctx context.Context) error {
	for wait.Receive(ctx, h.probe.requested) == nil {
		// A disk that fails is not stalled, and the next write of a log reports it.
		_ = wal.WriteFile(h.config.FS, h.config.FS.PathJoin(h.config.Directory, probeFileName), nil)
		h.probe.isRunning.Store(false)
	}
	return nil
}
