package outbox

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/outbox/cutlog"
	"github.com/bilmora/genpin/internal/outbox/feed"
	"github.com/bilmora/genpin/internal/outbox/router"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// The head check passes old disks if the backup location does not answer it or lacks its mount. So every writer, of segments or of
// backups, has the archive in the location that it writes to compared with the cuts. A node halts if that has generations of other
// disks, because a restore would join the two histories.

// archiveCheck compares archived cuts with this node's.
type archiveCheck struct {
	node   *node.Node
	router *router.Router
	route  *router.Route
	cuts   cutlog.Log
	// remoteCuts is nil in set 0, and sequencer outside it.
	remoteCuts *cutlog.Remote
	sequencer  *sequencerMember
	// mismatchedCut is the archived cut that contradicts this node's cuts, or nil. It is stored after the halt.
	mismatchedCut atomic.Pointer[outboxpb.Cut]
}

// checkHistory reports whether a.listing is known to be of this node's cuts. It halts the node if it is not.
func (a *archiver) checkHistory(ctx context.Context, historyID uint64) (isChecked bool, _ error) {
	cuts := a.groups.cuts
	check := a.groups.archiveCheck
	if archived := check.mismatchedCut.Load(); archived != nil && !check.tryClearHalt(ctx, a.addMissingTerm(historyID, archived)) {
		check.reportMajorityHalt(ctx)
		return false, cuts.CheckHalt()
	}
	if err := check.compareArchivedCut(ctx, &outboxpb.Cut{Generation: a.listing.GetEnd()}); err != nil {
		// The health check reports a node that cannot read the head.
		return false, cuts.CheckHalt()
	}
	if len(a.listing) == 0 || slices.Contains(a.listing, a.checkedSegment) {
		return true, nil
	}
	archived, err := a.archive.ReadNewestCut(historyID, a.listing)
	if err != nil {
		err = a.handleReadFailure(err)
	} else {
		err = check.compareArchivedCut(ctx, archived)
	}
	if err != nil {
		return false, err
	}
	a.checkedSegment, a.readFailureTime = a.listing[len(a.listing)-1], time.Time{}
	return true, nil
}

// addMissingTerm replaces a mismatched cut that has only the generation of a listing by the newest archived cut, if that is readable and not older.
func (a *archiver) addMissingTerm(historyID uint64, mismatched *outboxpb.Cut) *outboxpb.Cut {
	if mismatched.Term != 0 {
		return mismatched
	}
	newest, err := a.archive.ReadNewestCut(historyID, a.listing)
	if err != nil || newest.GetGeneration() < mismatched.Generation {
		return mismatched
	}
	a.groups.archiveCheck.mismatchedCut.Store(newest)
	return newest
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

// compareArchivedCut halts this node if archived is above the head, or has another term than the node's cut of its generation.
// It compares no terms if either is 0, as in an older release. archived may be nil.
func (l *archiveCheck) compareArchivedCut(ctx context.Context, archived *outboxpb.Cut) error {
	if archived.GetGeneration() > l.cuts.GetHeadCut().GetGeneration() {
		head, err := l.cuts.SyncHeadCut(ctx)
		if err != nil {
			return err
		}
		if archived.Generation > head.Generation {
			return l.haltForArchive(archived, "generation %d, but the outbox ends at generation %d", archived.Generation, head.Generation)
		}
	}
	if archived.GetTerm() == 0 {
		return nil
	}
	cuts, err := l.cuts.ReadCuts(ctx, archived.Generation, 1)
	if feed.IsTrimmed(err) {
		return l.compareTrimmedCut(ctx, archived)
	} else if err != nil {
		return err
	}
	if term := cuts[0].Term; term != 0 && term != archived.Term {
		return l.haltForArchive(archived, "a generation %d of term %d, but that of the outbox is of term %d", archived.Generation, archived.Term, term)
	}
	return nil
}

// compareTrimmedCut compares archived with the terms that the sequencer's log keeps of its trimmed entries. An unknown term
// is an error but no halt: the right disks have it too after a long loss of the mount, so only the operator can decide.
func (l *archiveCheck) compareTrimmedCut(ctx context.Context, archived *outboxpb.Cut) error {
	// genpin restore has copied these cuts from another cluster.
	if archived.Generation < l.cuts.GetHeadCut().RestoreGeneration {
		return nil
	}
	if l.sequencer == nil {
		return l.callCompareArchivedCut(ctx, archived)
	}
	switch term := l.sequencer.cuts.GetCutTerm(archived.Generation); term {
	case archived.Term:
		return nil
	case 0:
		return apierror.New(apierror.OutboxUnavailable, "%s no longer has the term of generation %d, at which the archive in backup_url ends, "+
			"so it cannot tell whether set 0 has old disks. Nothing is written to or removed from backup_url. If the disks are the right ones, "+
			"move %s/outbox-* out of backup_url. Otherwise put the right disks back, or restore the cluster with genpin restore",
			l.node.Name, archived.Generation, l.node.Config.ClusterID)
	default:
		return l.haltForArchive(archived, "a generation %d of term %d, but that of the outbox is of term %d", archived.Generation, archived.Term, term)
	}
}

// callCompareArchivedCut has a node of set 0 compare archived.
func (l *archiveCheck) callCompareArchivedCut(ctx context.Context, archived *outboxpb.Cut) error {
	ctx, cancel := context.WithTimeout(ctx, router.LeaderTimeout)
	defer cancel()
	request := &outboxpb.CompareArchivedCutRequest{HistoryId: l.cuts.GetHeadCut().HistoryId, Generation: archived.Generation, Term: archived.Term}
	_, err := router.CallOnce(l.route, func(client router.Client) (*outboxpb.CompareArchivedCutResponse, error) {
		return client.CompareArchivedCut(ctx, request)
	})
	// An earlier release does not implement the call.
	if status.Code(err) == codes.Unimplemented {
		return nil
	}
	return err
}

func (l *archiveCheck) haltForArchive(archived *outboxpb.Cut, format string, arguments ...any) error {
	halt := apierror.New(apierror.HistoryMismatch, "the outbox has halted, because set 0 has old disks: the archive has "+format+
		". Put the right disks back and restart the outbox nodes, or restore the cluster with genpin restore", arguments...)
	if l.cuts.GetHalts().Own.CompareAndSwap(nil, halt) {
		l.node.Logger.Error(halt.Message)
	}
	l.mismatchedCut.Store(archived)
	return halt
}

// reportMajorityHalt has the sequencer's leader compare mismatchedCut once a majority of set 0 has halted. The leader's own location may
// lack its mount. A minority does not stop it, because those nodes may have read stray segments in a mount point.
func (l *archiveCheck) reportMajorityHalt(ctx context.Context) {
	if l.sequencer == nil || l.route.IsLocalLeader() || l.cuts.GetHalts().Leader.Load() != nil {
		return
	}
	var haltedCount atomic.Int64
	// No cut contradicts generation 0, so only a node that has halted refuses the request.
	request := &outboxpb.CompareArchivedCutRequest{HistoryId: l.cuts.GetHeadCut().HistoryId}
	l.router.CallPeers(ctx, func(ctx context.Context, peer outboxpb.OutboxPeerServiceClient) {
		if _, err := peer.CompareArchivedCut(ctx, request); apierror.GetReason(err) == apierror.HistoryMismatch {
			haltedCount.Add(1)
		}
	})
	if int(haltedCount.Load())+1 > len(l.route.Members)/2 {
		// The archiver's next round repeats the report until the leader has halted.
		_ = l.callCompareArchivedCut(ctx, l.mismatchedCut.Load())
	}
}

// tryClearHalt ends the halt of a node outside set 0 once set 0 has both archived and this node's head, which has not changed since the halt.
// A node that has received a cut that only the old disks have stays halted until it restarts.
func (l *archiveCheck) tryClearHalt(ctx context.Context, archived *outboxpb.Cut) (isCleared bool) {
	if l.sequencer != nil {
		return false
	}
	for _, expected := range []*outboxpb.Cut{archived, l.cuts.GetHeadCut()} {
		cuts, err := l.remoteCuts.FetchCuts(ctx, expected.Generation, 1)
		if err != nil || cuts[0].Term != expected.Term {
			return false
		}
	}
	l.mismatchedCut.Store(nil)
	l.cuts.GetHalts().Own.Store(nil)
	l.node.Logger.Info("resuming, because outbox set 0 has the archive's generations again")
	return true
}
