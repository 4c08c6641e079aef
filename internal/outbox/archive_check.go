package outbox

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/outbox/archive"
	"github.com/bilmora/genpin/internal/outbox/feed"
	"github.com/bilmora/genpin/internal/outbox/outboxpb"
	"github.com/bilmora/genpin/internal/store/backup"
)

// The head check passes old disks if the backup location does not answer it. So each node also compares every listing with its
// cuts, and halts if the archive has generations of other disks. Continuing that archive would make a restore join two histories.

// checkHistory reports whether the listed segments are known to be of this node's cuts. It halts the node if they are not.
func (a *archiver) checkHistory(ctx context.Context, head *outboxpb.Cut) (isChecked bool, _ error) {
	if a.mismatch != nil {
		return false, a.mismatch
	}
	segments := a.archive.GetSegments()
	if end := segments.GetEnd(); end > head.Generation {
		// The health check reports a node that cannot read the head.
		if synced, _ := a.groups.cuts.SyncHeadCut(ctx); synced == nil {
			return false, nil
		} else if end > synced.Generation {
			return false, a.haltNode("generation %d, but the outbox ends at generation %d", end, synced.Generation)
		}
	}
	if len(segments) == 0 || slices.Contains(segments, a.checkedSegment) {
		return true, nil
	}
	// The next segment continues the chain, which need not reach the newest one.
	last := segments[len(segments)-1]
	if chain := segments.FindChain(a.archive.GetTrimGeneration(head)); len(chain) > 0 {
		last = chain[len(chain)-1]
	}
	if err := a.compareLastCut(ctx, head.HistoryId, last); err != nil {
		return false, err
	}
	a.checkedSegment, a.readFailureTime = last, time.Time{}
	return true, nil
}

// compareLastCut accepts a segment that is damaged or stays unreadable, that precedes the retained cuts, or whose cut an older release has made.
func (a *archiver) compareLastCut(ctx context.Context, historyID uint64, key backup.Segment) error {
	cuts, err := a.groups.cuts.ReadCuts(ctx, key.Through, 1)
	if feed.IsTrimmed(err) {
		return nil
	} else if err != nil {
		return err
	}
	segment, err := a.archive.LoadSegment(ctx, historyID, key.Through)
	if errors.Is(err, archive.ErrDamaged) {
		return nil
	} else if err != nil {
		return a.handleReadFailure(err)
	}
	ownTerm, archivedTerm := cuts[0].Term, archive.GetLastCut(archive.TruncateSegment(segment, key.Through)).GetTerm()
	if ownTerm != 0 && archivedTerm != 0 && ownTerm != archivedTerm {
		return a.haltNode("a generation %d of term %d, but that of the outbox is of term %d", key.Through, archivedTerm, ownTerm)
	}
	return nil
}

// handleReadFailure returns err until a listing has succeeded a.stall.timeout after the first failure. Only new segments
// and backups make an unreadable segment unnecessary, so it must not stop the archive.
func (a *archiver) handleReadFailure(err error) error {
	if a.readFailureTime.IsZero() {
		a.readFailureTime = time.Now()
	}
	if a.listingTime.Sub(a.readFailureTime) < a.stall.timeout {
		return err
	}
	a.node.Logger.Warn("continuing the archive after an unreadable segment, which cannot be compared with the cuts", "error", err)
	return nil
}

func (a *archiver) haltNode(format string, arguments ...any) error {
	halt := apierror.New(apierror.HistoryMismatch, "the outbox has halted, because set 0 has old disks: the archive has "+format+
		". Put the right disks back and restart the outbox nodes, or restore the cluster with genpin restore", arguments...)
	a.mismatch = halt
	a.groups.cuts.haltError.CompareAndSwap(nil, halt)
	a.node.Logger.Error(halt.Message)
	return halt
}
