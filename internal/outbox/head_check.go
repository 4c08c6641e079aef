package outbox

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/outbox/archive"
	"github.com/bilmora/genpin/internal/outbox/outboxpb"
	"github.com/bilmora/genpin/internal/replication"
	"github.com/bilmora/genpin/internal/wait"
)

// A sequencer that starts without a serving majority may have old disks, and cannot tell. New cuts would then give other contents
// to generations that the stores hold. So the first cut of each Raft epoch waits until a coordinator has compared the head
// with what the stores have, and the leader has compared it with the archive. Either halts the outbox if the head is behind.

// headCheckTimeout ends a request's wait for that. It outlasts the start of the coordinators and the replicas' first reports.
const headCheckTimeout = 3 * time.Second

// archiveCheckTimeout ends the head check's wait for a listing of the archive, so that reads go on while the backup location
// does not answer. The first cut still waits, because old disks would acknowledge appends that are lost with them.
const archiveCheckTimeout = 10 * time.Second

// archiveRetryInterval spaces the listings that follow a failed one.
const archiveRetryInterval = 500 * time.Millisecond

// checkArchive compares the head with the archive once in each epoch that this member leads before the epoch's first cut.
func (m *sequencerMember) checkArchive(ctx context.Context, setArchive *archive.Archive) error {
	// A listing that outlasts archiveCheckTimeout is awaited again, so that a slow location passes too.
	var listings singleflight.Group
	failureLog := rate.Sometimes{Interval: backupLocationLogInterval}
	for ctx.Err() == nil {
		leadership, changed := m.group.WatchLeadership()
		head, epoch := m.cuts.GetHeadCut(), replication.GetEpoch(leadership.Term)
		if leadership.IsLeader && head != nil && head.Epoch != epoch && m.archiveListedEpoch.Load() != epoch {
			var listingErr error
			select {
			case result := <-listings.DoChan("", func() (any, error) { return setArchive.RefreshSegments(head.HistoryId) }):
				listingErr = result.Err
			case <-time.After(archiveCheckTimeout):
				listingErr = fmt.Errorf("backup_url has not answered for %v", archiveCheckTimeout)
			case <-ctx.Done():
				return nil
			}
			if end := setArchive.GetSegments().GetEnd(); end > head.Generation {
				if _, err := m.cuts.syncHeadWithPeer(ctx, head.HistoryId, end); err != nil && m.cuts.checkHalt() == nil {
					continue
				}
			}
			m.recordCheck(&m.archiveCheckedEpoch, epoch)
			if listingErr != nil {
				failureLog.Do(func() {
					m.node.Logger.Error("appends wait, because the head cannot be compared with the archive", "error", listingErr)
				})
				_ = wait.Sleep(ctx, archiveRetryInterval)
				continue
			}
			m.recordCheck(&m.archiveListedEpoch, epoch)
		}
		_ = wait.Receive(ctx, changed)
	}
	return nil
}

func (m *sequencerMember) recordCheck(checkedEpoch *atomic.Uint64, epoch uint64) {
	if checkedEpoch.Swap(epoch) != epoch {
		wait.Notify(m.workSignal)
		m.cuts.changed.Notify()
	}
}

// recordHeadCheck notes a SyncHead request that has found nothing missing. Only a coordinator leader reports generations.
// Its watermark is 0 while nothing is published and a shard is silent.
func (m *sequencerMember) recordHeadCheck(request *genpinv1.SyncHeadRequest) {
	if max(request.Watermark, request.NewestGeneration) != 0 && !request.IsAwaitingReports {
		m.recordCheck(&m.checkedEpoch, replication.GetEpoch(m.group.GetTermState().Term))
	}
}

// requireHeadCheck returns an error while no request may be answered from head.
func (m *sequencerMember) requireHeadCheck(head *outboxpb.Cut) error {
	epoch := replication.GetEpoch(m.group.GetTermState().Term)
	if epoch == head.GetEpoch() || epoch == m.checkedEpoch.Load() && epoch == m.archiveCheckedEpoch.Load() {
		return nil
	}
	return newHeadCheckError(head.GetGeneration())
}

// requireExtensibleHead returns an error while no cut may follow head.
func (m *sequencerMember) requireExtensibleHead(head *outboxpb.Cut) error {
	if epoch := replication.GetEpoch(m.group.GetTermState().Term); epoch != head.GetEpoch() && epoch != m.archiveListedEpoch.Load() {
		return newHeadCheckError(head.GetGeneration())
	}
	return m.requireHeadCheck(head)
}

func newHeadCheckError(headGeneration uint64) error {
	return apierror.New(apierror.OutboxUnavailable, "a majority of outbox set 0 has restarted, and waits for the coordinators to confirm "+
		"that the stores have nothing above generation %d, or for a listing of the archive in backup_url", headGeneration)
}
