package outbox

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/outbox/entry"
	"github.com/bilmora/genpin/internal/outbox/partition"
	"github.com/bilmora/genpin/internal/replication"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	maintenanceInterval = 250 * time.Millisecond
	// expiryChecksPerTimeout sets how much later than its timeout an idle stream or backfill may expire.
	expiryChecksPerTimeout = 16
)

// repeatTask calls task now and after every interval until ctx ends, and logs its errors.
func (s *server) repeatTask(ctx context.Context, interval time.Duration, description string, task func() error) error {
	for lastMessage := ""; ctx.Err() == nil; _ = wait.SleepAligned(ctx, interval) {
		if err := task(); err == nil {
			lastMessage = ""
		} else if ctx.Err() == nil && err.Error() != lastMessage {
			lastMessage = err.Error()
			s.node.Logger.Warn(description, "error", err)
		}
	}
	return nil
}

// monitorDisk refuses appends while the disk is nearly full. The reserve lets cuts and trimming go on.
func (s *server) monitorDisk(ctx context.Context) error {
	return s.repeatTask(ctx, maintenanceInterval, "cannot read the free disk space", func() error {
		usage, err := s.node.FS.GetDiskUsage(s.node.Directory)
		if errors.Is(err, vfs.ErrUnsupported) {
			return nil
		} else if err != nil {
			return err
		}
		if reserve := min(limits.MinFreeDiskBytes, usage.TotalBytes/10); usage.AvailBytes >= reserve {
			s.diskFullError.Store(nil)
		} else if s.diskFullError.Swap(apierror.New(apierror.DiskFull, "the disk of %s has %d free bytes, and appends need %d",
			s.node.Name, usage.AvailBytes, reserve)) == nil {
			s.node.Logger.Error("appends are refused: the disk is nearly full", "free_bytes", usage.AvailBytes, "reserve_bytes", reserve)
		}
		return nil
	})
}

// trimLogs lets this node's members discard what the head's trim generation covers.
func (s *server) trimLogs(ctx context.Context) error {
	var trimmedGeneration uint64
	return s.repeatTask(ctx, maintenanceInterval, "cannot trim the logs", func() error {
		generation := s.cuts.getHead().GetTrimGeneration()
		if generation == trimmedGeneration {
			return nil
		}
		cuts, err := s.cuts.readCuts(ctx, generation, 1)
		if err != nil {
			return err
		}
		for _, member := range s.allPartitions {
			member.group.AllowTrim(cuts[0].Offsets[member.index])
		}
		if s.sequencer != nil {
			_, index, err := s.sequencer.readLog(s.cuts.getOldestGeneration(generation), 1)
			if err == nil {
				s.sequencer.group.AllowTrim(index - 1)
			} else if !errors.Is(err, replication.ErrTrimmed) {
				return err
			}
		}
		trimmedGeneration = generation
		return nil
	})
}

// expireIdleState ends idle streams and backfills through the log. Idle time is counted on this
// node's monotonic clock, so a restart only lengthens it.
func (s *server) expireIdleState(ctx context.Context) error {
	backfillActivity := map[genpinv1.Store]backfillProgress{}
	interval := min(s.options.streamIdleTimeout, s.options.backfillIdleTimeout) / expiryChecksPerTimeout
	return s.repeatTask(ctx, interval, "cannot expire idle streams and backfills", func() (err error) {
		for _, member := range s.livePartitions {
			if member.group.GetTermState().IsLeader {
				err = errors.Join(err, member.expireStreams(ctx))
			}
		}
		if s.bulk != nil {
			err = errors.Join(err, s.expireBackfills(ctx, backfillActivity))
		}
		return err
	})
}

func (m *partitionMember) expireStreams(ctx context.Context) error {
	term, err := m.lockTerm(ctx)
	if err != nil {
		return err
	}
	defer m.leaderMutex.Unlock()
	header := term.NewHeader(nil, 0)
	if header.ExpiredStreams = term.PlanExpiry(time.Now().Add(-m.server.options.streamIdleTimeout)); len(header.ExpiredStreams) == 0 {
		return nil
	}
	return m.proposeLocked(term, header, &entry.Builder{})
}

// backfillProgress is the state of a backfill and the time at which it was first seen.
type backfillProgress struct {
	beginGeneration, lastOffset uint64
	time                        time.Time
}

func (s *server) expireBackfills(ctx context.Context, activity map[genpinv1.Store]backfillProgress) (err error) {
	for _, backfill := range s.cuts.getHead().GetBackfills() {
		_, lastOffset := s.bulk.getStream(partition.GetBulkStreamName(backfill.Store))
		previous := activity[backfill.Store]
		if previous.beginGeneration != backfill.BeginGeneration || previous.lastOffset != lastOffset {
			activity[backfill.Store] = backfillProgress{backfill.BeginGeneration, lastOffset, time.Now()}
		} else if backfill.EndGeneration == 0 && time.Since(previous.time) > s.options.backfillIdleTimeout && s.bulk.group.GetTermState().IsLeader {
			err = errors.Join(err, s.stageBackfillEnd(ctx, backfill.Store, backfill.BeginGeneration, genpinv1.BackfillPhase_BACKFILL_PHASE_EXPIRED))
		}
	}
	return err
}
