package outbox

import (
	"context"
	"sync/atomic"
	"time"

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

// archiveCheckTimeout ends the wait for a listing of the archive, because appends go on while the backup location does not answer.
// The archiver's checkHistory then makes the comparison later.
const archiveCheckTimeout = 10 * time.Second

// checkArchive compares the head with the archive once in each epoch that this member leads before the epoch's first cut.
func (m *sequencerMember) checkArchive(ctx context.Context, setArchive *archive.Archive) error {
	for {
		leadership, changed := m.group.WatchLeadership()
		head, epoch := m.cuts.GetHeadCut(), replication.GetEpoch(leadership.Term)
		if leadership.IsLeader && head != nil && head.Epoch != epoch && m.archiveCheckedEpoch.Load() != epoch {
			listed := make(chan error, 1)
			go func() {
				_, err := setArchive.RefreshSegments(head.HistoryId)
				listed <- err
			}()
			select {
			case err := <-listed:
				if err != nil {
					m.node.Logger.Warn("cannot compare the head with the archive", "error", err)
				}
			case <-time.After(archiveCheckTimeout):
				m.node.Logger.Warn("cannot compare the head with the archive, because backup_url does not answer", "timeout", archiveCheckTimeout)
			case <-ctx.Done():
			}
			if end := setArchive.GetSegments().GetEnd(); end > head.Generation {
				if _, err := m.cuts.syncHeadWithPeer(ctx, head.HistoryId, end); err != nil && m.cuts.checkHalt() == nil && ctx.Err() == nil {
					continue
				}
			}
			m.recordCheck(&m.archiveCheckedEpoch, epoch)
		}
		if wait.Receive(ctx, changed) != nil {
			return nil
		}
	}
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

// requireHeadCheck returns an error while head may not be extended.
func (m *sequencerMember) requireHeadCheck(head *outboxpb.Cut) error {
	epoch := replication.GetEpoch(m.group.GetTermState().Term)
	if epoch == head.GetEpoch() || epoch == m.checkedEpoch.Load() && epoch == m.archiveCheckedEpoch.Load() {
		return nil
	}
	return newHeadCheckError(head.GetGeneration())
}

func newHeadCheckError(headGeneration uint64) error {
	return apierror.New(apierror.OutboxUnavailable, "a majority of outbox set 0 has restarted, and waits for the coordinators to confirm "+
		"that the stores have nothing above generation %d, and up to %v for a listing of the archive in backup_url", headGeneration, archiveCheckTimeout)
}
