package outbox

import (
	"context"
	"errors"
	"time"

	"github.com/bilmora/genpin/internal/archive"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/outbox/backfill"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	maintenanceInterval = 250 * time.Millisecond
	// expiryChecksPerTimeout sets how much later than its timeout an idle stream or backfill may expire.
	expiryChecksPerTimeout = 16
)

// maintenance discards what is no longer needed: trimmed entries, and idle streams and backfills.
type maintenance struct {
	node      *node.Node
	options   options
	groups    *groups
	backfills *backfill.Service
	archive   *archive.Archive
	sets      *setMonitor
}

// trimLogs lets this node's members discard what the confirmed trim generation covers, and its partitions also what is
// both delivered and archived. The cuts stay, because they are small and give the receipts of late retries.
func (m *maintenance) trimLogs(ctx context.Context) error {
	var trimCut *outboxpb.Cut
	var trimGeneration uint64
	return wait.Repeat(ctx, m.node.Logger, maintenanceInterval, "cannot trim the logs", func() error {
		confirmed := m.archive.GetConfirmedTrimGeneration()
		head := m.groups.cuts.GetHead()
		archived := m.archive.GetSegments().FindDurableEnd(confirmed)
		generation := max(confirmed, min(archived, head.GetDeliveredGeneration()))
		if generation > trimCut.GetGeneration() && generation >= head.GetRestoreGeneration() {
			cuts, err := m.groups.cuts.ReadCuts(ctx, generation, 1)
			if err != nil {
				return err
			}
			trimCut = cuts[0]
		}
		if next := min(generation, head.GetTrimGeneration()); m.groups.sequencer != nil && next > trimGeneration {
			if err := m.groups.sequencer.cuts.AllowTrim(m.groups.cuts.GetOldestGeneration(next)); err != nil {
				return err
			}
			trimGeneration = next
		}
		if trimCut != nil {
			// The end of a staged transaction releases entries without a new trim generation.
			for _, member := range m.groups.allPartitions {
				member.allowTrim(trimCut)
			}
		}
		return nil
	})
}

// expireIdleState ends idle streams, staged transactions and backfills through the log. Idle time is counted on this
// node's monotonic clock, so a restart only lengthens it. That of staged transactions and backfills also begins again after an outage.
func (m *maintenance) expireIdleState(ctx context.Context) error {
	outages := map[*partitionMember]*outageDetector{}
	interval := min(m.options.streamIdleTimeout, m.options.stagingIdleTimeout, m.options.backfillIdleTimeout) / expiryChecksPerTimeout
	for _, member := range m.groups.allPartitions {
		outages[member] = &outageDetector{maxSampleInterval: 2*interval + m.node.Timing.GetContactTimeout()}
	}
	return wait.Repeat(ctx, m.node.Logger, interval, "cannot expire idle streams and backfills", func() (err error) {
		acceptsAppends := m.checkOutbox(ctx) == nil
		// Idle time ends at sampleTime, because the detectors have not seen a pause that follows it.
		sampleTime := time.Now()
		for member, outage := range outages {
			outage.observe(m.getPartitionStatus(member, acceptsAppends), sampleTime)
		}
		// An expiry would wait for the end of the outage, and then use an outdated lastOutageTime.
		if !acceptsAppends {
			return nil
		}
		for _, member := range m.groups.livePartitions {
			if member.group.GetTermState().IsLeader {
				err = errors.Join(err, member.expireStreams(ctx, &m.options, outages[member].lastOutageTime, sampleTime))
			}
		}
		if m.groups.bulk != nil {
			err = errors.Join(err, m.backfills.ExpireIdle(ctx, outages[m.groups.bulk].lastOutageTime, sampleTime))
		}
		return err
	})
}

// checkOutbox returns an error while all partitions refuse appends. It ignores a full disk, because only an expiry may be able to free that.
func (m *maintenance) checkOutbox(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, m.node.Timing.GetContactTimeout())
	defer cancel()
	// SyncHead also fails before the head check, and while there is a blocker.
	_, err := m.groups.cuts.SyncHead(ctx)
	return errors.Join(err, m.sets.checkSets())
}

func (m *maintenance) getPartitionStatus(member *partitionMember, outboxAcceptsAppends bool) partitionStatus {
	leader, _ := member.route.WatchLeader()
	status := partitionStatus{acceptsAppends: leader != "" && outboxAcceptsAppends}
	// A chunk that waits for its cut delays only its own backfill, which ExpireIdle allows for.
	if head := m.groups.cuts.GetHeadCut(); head != nil && !member.isBulk {
		status.endOffset = member.getEnd().Offset
		status.coveredOffset = outboxpb.GetCoveredOffset(head, member.index)
	}
	return status
}
