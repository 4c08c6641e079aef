package outbox

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/bilmora/genpin/internal/entry"
	"github.com/bilmora/genpin/internal/erasure"
	"github.com/bilmora/genpin/internal/outbox/cutlog"
	"github.com/bilmora/genpin/internal/outbox/feed"
	"github.com/bilmora/genpin/internal/wait"
)

// erasureHolder is this node's part in the rounds of erasure (package erasure). It commits the boundaries of the
// partitions that it leads, and finds out when its logs and its set's archive have been trimmed past a round.
type erasureHolder struct {
	*maintenance
	feed   *feed.Feed
	timing erasure.Timing
	// result is that of the latest check, or nil.
	result atomic.Pointer[erasureCheck]
	// boundaryTimes has when this node last proposed a boundary in each partition. It belongs to run.
	boundaryTimes map[*partitionMember]time.Time
}

// erasureCheck has an empty blocker if the node has finished the round.
type erasureCheck struct {
	round   uint64
	blocker string
}

func newErasureHolder(m *maintenance, generations *feed.Feed) *erasureHolder {
	return &erasureHolder{
		maintenance: m, feed: generations, timing: erasure.Timing{Deadline: m.node.Config.GetErasureDeadline()},
		boundaryTimes: map[*partitionMember]time.Time{},
	}
}

// getBlocker returns OutboxStatus.erasure_blocker for head.
func (h *erasureHolder) getBlocker(head *cutlog.Head) string {
	if !erasure.IsRoundOpen(head.GetErasure()) {
		return ""
	}
	if result := h.result.Load(); result != nil && result.round == head.Erasure.RoundGeneration {
		return result.blocker
	}
	return "it has not checked its files yet"
}

func (h *erasureHolder) run(ctx context.Context) error {
	return wait.Repeat(ctx, h.node.Logger, h.timing.GetPollInterval(), "cannot advance erasure", func() error {
		head := h.groups.cuts.GetHead()
		if !erasure.IsRoundOpen(head.GetErasure()) {
			return nil
		}
		round := head.Erasure.RoundGeneration
		if h.getBlocker(head) != "" {
			h.result.Store(&erasureCheck{round, h.findBlocker(head)})
		}
		return h.proposeBoundaries(ctx, round)
	})
}

// findBlocker returns what may still hold a value that the round of head erases, or "".
func (h *erasureHolder) findBlocker(head *cutlog.Head) string {
	round := head.Erasure.RoundGeneration
	if cause := erasure.DescribeUnsweptGroup(head.SchemaIndex.Schema, round); cause != "" {
		return cause
	}
	for _, member := range h.groups.allPartitions {
		if cause := member.findErasureBlocker(round); cause != "" {
			return cause
		}
	}
	h.feed.DropCachedGenerations(round)
	hasOldSegment, err := h.archive.HasGenerationBefore(head.HistoryId, round)
	if err != nil {
		return fmt.Sprintf("it cannot list the archive: %v", err)
	}
	if hasOldSegment {
		return "the archive is not trimmed yet, which follows the backups"
	}
	return ""
}

// IsBoundary implements replication.BoundaryRecognizer.
func (*partitionMember) IsBoundary(data []byte) bool { return entry.IsBoundary(data) }

func (m *partitionMember) getErasureBoundary() (round, offset uint64) {
	m.stateMutex.RLock()
	defer m.stateMutex.RUnlock()
	return m.state.ErasureGeneration, m.state.ErasureOffset
}

func (m *partitionMember) findErasureBlocker(round uint64) string {
	if path, err := m.group.FindDamagedLog(); err != nil {
		return fmt.Sprintf("it cannot list its directory: %v", err)
	} else if path != "" {
		return fmt.Sprintf("it has the damaged log %s", path)
	}
	boundaryRound, offset := m.getErasureBoundary()
	if boundaryRound >= round && m.group.HasRemovedBefore(offset) {
		return ""
	}
	for _, pin := range m.listPins() {
		if pin.FirstOffset < offset {
			return fmt.Sprintf("the staged transaction of stream %q retains the log of %s", pin.Record.Name, m.name)
		}
	}
	return fmt.Sprintf("the log of %s is not trimmed yet", m.name)
}

// proposeBoundaries repeats a boundary while the round is open, because a member whose log was repaired after it had
// applied the previous one has no snapshot there.
func (h *erasureHolder) proposeBoundaries(ctx context.Context, round uint64) (err error) {
	for _, member := range h.groups.allPartitions {
		boundaryRound, _ := member.getErasureBoundary()
		interval := h.timing.GetBackupDelay()
		if boundaryRound < round {
			interval = h.timing.GetTickInterval()
		}
		if !member.group.GetTermState().IsLeader || time.Since(h.boundaryTimes[member]) < interval {
			continue
		}
		// While all partitions refuse appends, an entry could keep the right disks from being accepted.
		if h.checkOutbox(ctx) != nil {
			break
		}
		h.boundaryTimes[member] = time.Now()
		err = errors.Join(err, member.proposeBoundary(ctx, round))
	}
	return err
}

// proposeBoundary proposes a data entry, because a log is trimmed only through the offset of a cut.
func (m *partitionMember) proposeBoundary(ctx context.Context, round uint64) error {
	term, err := m.lockTerm(ctx)
	if err != nil {
		return err
	}
	defer m.leaderMutex.Unlock()
	header := term.NewHeader(nil, entry.EmptySize)
	header.ErasureGeneration = round
	return m.proposeLocked(term, header, &entry.Builder{})
}
