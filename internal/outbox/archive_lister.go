package outbox

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/bilmora/genpin/internal/archive"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/outbox/cutlog"
	"github.com/bilmora/genpin/internal/outbox/router"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/replication"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// archiveCheckTimeout ends the head check's wait for listings of the archive, so that reads go on while the backup location
	// does not answer. The first cut still waits, because old disks would acknowledge appends that are lost with them.
	archiveCheckTimeout = 10 * time.Second
	// silentPeerTimeout replaces archiveCheckTimeout in the first cut's wait for a peer that does not answer, if a listing has a
	// segment. It outlasts the reconnect backoff, and is below the wait of a request for a cut, so that a lost member fails no append.
	silentPeerTimeout = 2 * time.Second
	// archiveRetryInterval spaces the listings that follow a failed one.
	archiveRetryInterval = 500 * time.Millisecond
)

// archiveLister makes the head check's comparison with the archive, once in each Raft epoch that has no cut yet. Every member
// of the sequencer runs one, and takes the members' listing with the highest generation. So one machine with the backup location
// suffices, and the listing outlasts the restart of a minority.
type archiveLister struct {
	member  *sequencerMember
	archive *archive.Archive
	// listings lets a listing that outlasts archiveCheckTimeout be awaited again, so that a slow location passes too.
	listings   singleflight.Group
	failureLog rate.Sometimes
	// deadline ends the wait for peers in the current epoch. peerAnswerTime is when all of them last answered, or were first called.
	deadline, peerAnswerTime time.Time
	// isListingFinal is set once archiveListing has succeeded and no peer is awaited.
	isListingFinal bool
}

func newArchiveLister(member *sequencerMember, setArchive *archive.Archive) *archiveLister {
	return &archiveLister{member: member, archive: setArchive, failureLog: rate.Sometimes{Interval: backupLocationLogInterval}}
}

func (l *archiveLister) run(ctx context.Context) error {
	m := l.member
	for ctx.Err() == nil {
		leadership, changed := m.group.WatchLeadership()
		head, epoch := m.cuts.GetHeadCut(), replication.GetEpoch(leadership.Term)
		switch {
		case leadership.Leader == "" || head != nil && head.Epoch == epoch || m.archiveListedEpoch.Load() == epoch:
			_ = wait.Receive(ctx, changed)
		case head == nil:
			_ = wait.Sleep(ctx, router.RetryInterval)
		default:
			_ = wait.Sleep(ctx, l.compareHead(ctx, head, epoch))
		}
	}
	return nil
}

// compareHead makes one attempt to compare head with the archive, and returns the delay before the next.
func (l *archiveLister) compareHead(ctx context.Context, head *outboxpb.Cut, epoch uint64) (retryDelay time.Duration) {
	m := l.member
	isFirstAttempt := m.archiveListing.Load().GetEpoch() != epoch
	if isFirstAttempt {
		l.deadline, l.peerAnswerTime, l.isListingFinal = time.Now().Add(archiveCheckTimeout), time.Time{}, false
	}
	if isFirstAttempt || m.archiveFailure.Load().GetEpoch() == epoch {
		l.storeOwnListing(ctx, head.HistoryId, epoch)
	}
	// Reads wait for no peer if this node's listing has a segment.
	isPeerPending := false
	if !l.isListingFinal && (!isFirstAttempt || m.archiveListing.Load().EndGeneration == 0) {
		isPeerPending = l.mergePeerListings(ctx)
	}
	listing := m.archiveListing.Load()
	if ctx.Err() != nil || isPeerPending && listing.EndGeneration == 0 && m.archiveCheckedEpoch.Load() != epoch {
		return router.RetryInterval
	}
	if listing.Error != "" {
		m.archiveFailure.Store(listing)
		m.recordCheck(&m.archiveCheckedEpoch, epoch)
		l.failureLog.Do(func() { m.node.Logger.Error(cutlog.ArchiveWaitMessage, "error", listing.Error) })
		return archiveRetryInterval
	}
	m.archiveFailure.Store(nil)
	if listing.EndGeneration > head.Generation {
		// This halts a leader that lacks the generation. A follower repeats the comparison, because its head may be behind.
		if _, err := m.cuts.SyncHeadWithPeer(ctx, head.HistoryId, listing.EndGeneration); err != nil && m.cuts.GetHalts().Own.Load() == nil {
			return router.RetryInterval
		}
	}
	m.recordCheck(&m.archiveCheckedEpoch, epoch)
	if !l.isListingFinal {
		return router.RetryInterval
	}
	m.recordCheck(&m.archiveListedEpoch, epoch)
	return 0
}

// storeOwnListing sets archiveListing to the listing of this node's backup location.
func (l *archiveLister) storeOwnListing(ctx context.Context, historyID, epoch uint64) {
	listing := &outboxpb.ArchiveListing{Epoch: epoch}
	if end, err := l.listArchive(ctx, historyID); err != nil {
		listing.Error = err.Error()
	} else {
		listing.EndGeneration = end
	}
	l.member.archiveListing.Store(listing)
}

// mergePeerListings sets archiveListing to the members' listing with the highest generation, because a mount point without its
// mount may have older segments. It updates isListingFinal, and reports whether a peer that answers is still awaited.
// Until deadline, an empty listing does not outweigh a failed one, whose member repeats it and may find the archive.
func (l *archiveLister) mergePeerListings(ctx context.Context) (isPeerPending bool) {
	best := l.member.archiveListing.Load()
	listings, isPeerSilent := l.fetchPeerListings(ctx)
	now := time.Now()
	isExpired, hasPeerFailed := now.After(l.deadline), false
	for _, listing := range listings {
		if listing.Epoch != best.Epoch {
			isPeerPending = true
		} else if listing.Error != "" {
			hasPeerFailed = true
		} else if listing.EndGeneration > best.EndGeneration || best.Error != "" && isExpired {
			best = listing
		}
	}
	l.member.archiveListing.Store(best)
	if !isPeerSilent || l.peerAnswerTime.IsZero() {
		l.peerAnswerTime = now
	}
	isSilentPeerAwaited := isPeerSilent && (best.EndGeneration == 0 || now.Sub(l.peerAnswerTime) < silentPeerTimeout)
	isFailedPeerAwaited := hasPeerFailed && best.EndGeneration == 0
	l.isListingFinal = best.Error == "" && (isExpired || !isPeerPending && !isSilentPeerAwaited && !isFailedPeerAwaited)
	return isPeerPending && !isExpired
}

// listArchive returns the newest generation in this node's backup location.
func (l *archiveLister) listArchive(ctx context.Context, historyID uint64) (endGeneration uint64, _ error) {
	select {
	case result := <-l.listings.DoChan("", func() (any, error) { return l.archive.RefreshSegments(historyID) }):
		return result.Val.(backup.Segments).GetEnd(), result.Err
	case <-time.After(archiveCheckTimeout):
		return 0, fmt.Errorf("backup_url has not answered for %v", archiveCheckTimeout)
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

// fetchPeerListings returns the answers of the other members, and whether a call has failed. An earlier release gives no
// listing, and does not count as silent.
func (l *archiveLister) fetchPeerListings(ctx context.Context) (listings []*outboxpb.ArchiveListing, isPeerSilent bool) {
	var mutex sync.Mutex
	l.member.router.CallPeers(ctx, func(ctx context.Context, peer outboxpb.OutboxPeerServiceClient) {
		listing, err := peer.GetArchiveListing(ctx, &outboxpb.GetArchiveListingRequest{})
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil {
			listings = append(listings, listing)
		} else if status.Code(err) != codes.Unimplemented {
			isPeerSilent = true
		}
	})
	return listings, isPeerSilent
}

// getArchiveFailure returns this member's failed listing while the first cut of the epoch waits for a successful one, or nil.
func (m *sequencerMember) getArchiveFailure() *outboxpb.ArchiveListing {
	failure := m.archiveFailure.Load()
	if failure == nil || failure.Epoch <= m.cuts.GetHeadCut().GetEpoch() {
		return nil
	}
	return failure
}

// IsAwaitingArchive implements cutlog.Gate.
func (m *sequencerMember) IsAwaitingArchive() bool { return m.getArchiveFailure() != nil }
