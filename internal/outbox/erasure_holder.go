package outbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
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
	result           atomic.Pointer[erasureCheck]
	erasedGeneration atomic.Uint64
	// boundaries has, for each partition, the oldest boundary that this node has seen of each unfinished round. It belongs to run.
	boundaries map[*partitionMember][]erasureBoundary
	// boundaryTimes has when this node last proposed a boundary in each partition. It belongs to run.
	boundaryTimes map[*partitionMember]time.Time
}

// erasureCheck has an empty blocker if the node has finished the round.
type erasureCheck struct {
	round   uint64
	blocker string
}

type erasureBoundary struct{ round, offset uint64 }

func newErasureHolder(m *maintenance, generations *feed.Feed) *erasureHolder {
	return &erasureHolder{
		maintenance: m, feed: generations, timing: erasure.Timing{Deadline: m.node.Config.GetErasureDeadline()},
		boundaries: map[*partitionMember][]erasureBoundary{}, boundaryTimes: map[*partitionMember]time.Time{},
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
		if overdue := head.Erasure.OverdueGeneration; overdue > h.erasedGeneration.Load() {
			h.checkRound(head, overdue)
		}
		if round > h.erasedGeneration.Load() {
			h.checkRound(head, round)
		}
		return h.proposeBoundaries(ctx, round)
	})
}

func (h *erasureHolder) checkRound(head *cutlog.Head, round uint64) {
	blocker := h.findBlocker(head, round)
	if blocker == "" {
		h.erasedGeneration.Store(round)
	}
	if round == head.Erasure.RoundGeneration {
		h.result.Store(&erasureCheck{round, blocker})
	}
}

// findBoundaryOffset returns the lowest offset that is known to follow the entries of round in the log of member, or 0.
func (h *erasureHolder) findBoundaryOffset(member *partitionMember, round uint64) uint64 {
	erased := h.erasedGeneration.Load()
	known := slices.DeleteFunc(h.boundaries[member], func(old erasureBoundary) bool { return old.round <= erased })
	if newest := member.getErasureBoundary(); !slices.Contains(known, newest) {
		known = append(known, newest)
	}
	h.boundaries[member] = known
	for _, boundary := range known {
		if boundary.round >= round {
			return boundary.offset
		}
	}
	return 0
}

// findBlocker returns what may still hold a value that round erases, or "".
func (h *erasureHolder) findBlocker(head *cutlog.Head, round uint64) string {
	cause := erasure.DescribeUnsweptGroup(head.SchemaIndex.Schema, round)
	for _, member := range h.groups.allPartitions {
		cause = cmp.Or(cause, member.findErasureBlocker(h.findBoundaryOffset(member, round)))
	}
	if cause != "" {
		return cause
	}
	h.feed.DropCachedGenerations(round)
	hasOldSegment, err := h.archive.HasGenerationBefore(head.HistoryId, round)
	if err != nil {
		return fmt.Sprintf("it cannot list the archive: %v", err)
	}
	if hasOldSegment {
		return "the archive is not trimmed yet, which follows the backups"
	}
	if head.RestoreGeneration != 0 {
		if err := h.archive.RemoveAbandonedRestores(head.HistoryId); err != nil {
			return fmt.Sprintf("it cannot remove what an interrupted restore may have left: %v", err)
		}
	}
	return ""
}

// IsBoundary implements replication.BoundaryRecognizer.
func (*partitionMember) IsBoundary(data []byte) bool { return entry.IsBoundary(data) }

func (m *partitionMember) getErasureBoundary() erasureBoundary {
	m.stateMutex.RLock()
	defer m.stateMutex.RUnlock()
	return erasureBoundary{m.state.ErasureGeneration, m.state.ErasureOffset}
}

// findErasureBlocker returns what may have an entry before the boundary at offset, which is 0 if there is none yet, or "".
func (m *partitionMember) findErasureBlocker(offset uint64) string {
	if path, err := m.group.FindDamagedLog(); err != nil {
		return fmt.Sprintf("it cannot list its directory: %v", err)
	} else if path != "" {
		return fmt.Sprintf("it has the damaged log %s", path)
	}
	if offset != 0 && m.group.HasRemovedBefore(offset) {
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
		interval := h.timing.GetBackupDelay()
		if member.getErasureBoundary().round < round {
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
